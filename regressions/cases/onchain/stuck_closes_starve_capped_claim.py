"""Two honest closes that cannot confirm hold half of the reserve, and a claimable forward never gets a free output.

The pool has 4 outputs of 2,500,000 sat, and the wallet is empty. The estimate is 177 sat/vB, and blocks take 100.
The caps of the two closes buy about 80 sat/vB, and that of the later forward's close buys 150.
With `--control` the two earlier forwards are left out.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, list_unclaimed_amounts

FORWARD_SAT = 100_000


def check_forward(cluster, is_control):
    forwards = [] if is_control else [Forward(120_000, pending_count=10)] * 2
    forwards.append(Forward(FORWARD_SAT, expiry_offset=5))
    amounts_sat = list_unclaimed_amounts(cluster, forwards, {14: (100, 177)}, output_count=4)
    expected = f"the paid forward of {FORWARD_SAT} sat is claimed by its expiry"
    return FORWARD_SAT not in amounts_sat, expected, f"unclaimed at expiry: {amounts_sat} sat"


run_check(check_forward)
