"""With an accurate estimate near their caps, closes split below that estimate and miss blocks, so paid forwards expire.

The wallet is empty, and the reserve has one output. 28 paid forwards of 100,000 sat are due together. The estimate is
143 sat/vB, and blocks take that. With `--control` they take 130 sat/vB, which a close with an extra output pays.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (130 if is_control else 143, 143)})


run_check(check_forwards)
