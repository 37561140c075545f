"""At a feerate near their caps, the pool's outputs do not serve 28 paid forwards in time.

The wallet is empty, the pool has 8 outputs, and the forwards of 100,000 sat are due together. The estimate is
177 sat/vB, and blocks take 150, which no budget buys. With `--control` they take 100 sat/vB.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (100 if is_control else 150, 177)}, output_count=8)


run_check(check_forwards)
