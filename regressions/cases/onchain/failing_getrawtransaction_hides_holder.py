"""While `getrawtransaction` fails, a close that cannot confirm keeps the pool's only output from a larger forward.

The wallet is empty. Blocks take 200 sat/vB, which the cap of the first close does not buy. With `--control` no method
fails.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, list_unclaimed_amounts

LATER_FORWARD_SAT = 700_000


def check_forward(cluster, is_control):
    forwards = [Forward(100_000), Forward(LATER_FORWARD_SAT, expiry_offset=2)]
    failing_methods = [] if is_control else ["getrawtransaction"]
    amounts_sat = list_unclaimed_amounts(
        cluster, forwards, {14: (20, 20), 13: (200, 200)}, failing_methods=failing_methods
    )
    expected = f"the forward of {LATER_FORWARD_SAT} sat is claimed by its expiry"
    return LATER_FORWARD_SAT not in amounts_sat, expected, f"unclaimed at expiry: {amounts_sat} sat"


run_check(check_forward)
