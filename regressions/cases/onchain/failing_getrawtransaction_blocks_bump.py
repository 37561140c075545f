"""While `getrawtransaction` fails, a close on the pool's only output is never replaced, and its forward is lost.

The wallet is empty. The estimate is 20 sat/vB at the close, and then 40 sat/vB, which blocks take. With `--control` no
method fails.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forward(cluster, is_control):
    failing_methods = [] if is_control else ["getrawtransaction"]
    return check_all_claimed(cluster, [Forward(800_000)], {14: (20, 20), 13: (40, 40)}, failing_methods=failing_methods)


run_check(check_forward)
