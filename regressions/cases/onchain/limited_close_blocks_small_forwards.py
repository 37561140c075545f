"""A close that is limited to 117,000 sat holds the pool's only output, and smaller paid forwards expire.

The wallet is empty. A close with a paid forward of 400,000 sat and 20 more HTLCs is broadcast at 20 sat/vB. Blocks
then take 110 sat/vB, and the estimate is 175. Eight paid forwards of 100,000 sat expire one block after the first.
With `--control` the estimate is accurate.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    forwards = [Forward(400_000, pending_count=20)] + [Forward(100_000, expiry_offset=1)] * 8
    return check_all_claimed(cluster, forwards, {14: (20, 20), 13: (110, 110 if is_control else 175)})


run_check(check_forwards)
