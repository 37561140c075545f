"""32 paid forwards of 100,000 sat are due together, and some expire while they wait for an output of the reserve.

The wallet and the pool are empty, so only the budgets pay. The estimate is 177 sat/vB, and blocks take 85, just below
what the budgets buy. With `--control` the estimate is accurate.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    return check_all_claimed(cluster, [Forward(100_000)] * 32, {14: (85, 85 if is_control else 177)}, output_count=0)


run_check(check_forwards)
