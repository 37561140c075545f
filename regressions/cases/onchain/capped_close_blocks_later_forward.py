"""A close that cannot confirm pays its cap from the pool's only output, and a later, larger paid forward is lost.

The wallet is empty. Blocks take 380 sat/vB throughout, and the estimate is accurate. The cap of the first close, with
a forward of 1,100,000 sat and 28 more HTLCs, buys about 360 sat/vB. A paid forward of 2,000,000 sat expires 10 blocks
later. With `--control` the first close has no other HTLCs.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, list_unclaimed_amounts

LATER_FORWARD_SAT = 2_000_000


def check_forward(cluster, is_control):
    forwards = [Forward(1_100_000, pending_count=0 if is_control else 28), Forward(LATER_FORWARD_SAT, expiry_offset=10)]
    amounts_sat = list_unclaimed_amounts(cluster, forwards, {14: (380, 380)}, funding_sat=3_000_000)
    expected = f"the forward of {LATER_FORWARD_SAT} sat is claimed by its expiry"
    return LATER_FORWARD_SAT not in amounts_sat, expected, f"unclaimed at expiry: {amounts_sat} sat"


run_check(check_forward)
