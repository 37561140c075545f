"""As `stuck_closes_starve_capped_claim`, but the later forward's close has 20 more HTLCs, and exceeds 1,000 vB.

Blocks take 140 sat/vB, and the earlier fees exceed its cap. With `--control` the two earlier forwards are left out.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, list_unclaimed_amounts

FORWARD_SAT = 360_000


def check_forward(cluster, is_control):
    forwards = [] if is_control else [Forward(400_000, pending_count=28)] * 2
    forwards.append(Forward(FORWARD_SAT, pending_count=20, expiry_offset=5))
    amounts_sat = list_unclaimed_amounts(cluster, forwards, {14: (140, 177)}, output_count=4)
    expected = f"the paid forward of {FORWARD_SAT} sat is claimed by its expiry"
    return FORWARD_SAT not in amounts_sat, expected, f"unclaimed at expiry: {amounts_sat} sat"


run_check(check_forward)
