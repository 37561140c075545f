"""A close whose cap is below an overstated estimate stays at a replaceable fee, and its paid forward is lost.

The wallet is empty, and the pool has one output. The close has a forward of 1,100,000 sat and 28 more HTLCs, and
its cap buys about 360 sat/vB. The estimate is 380 sat/vB, and blocks take 330, which cost it about 505,000 sat. A paid
forward of 2,000,000 sat expires 10 blocks later. With `--control` there is no such forward.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forward(cluster, is_control):
    forwards = [Forward(1_100_000, pending_count=28)] + ([] if is_control else [Forward(2_000_000, expiry_offset=10)])
    return check_all_claimed(cluster, forwards, {14: (330, 380)}, funding_sat=3_000_000)


run_check(check_forward)
