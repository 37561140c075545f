"""An honest close that cannot confirm holds the pool's only output, and a claimable forward gets no fee input.

The pool is one deposit, and the wallet is empty. The estimate is 200 sat/vB, and blocks take 175. The cap of the large
close buys 163, and its fee exceeds the cap of the later forward's close. That cap buys 195, and its budget about 100.
With `--control` the large forward is left out.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, list_unclaimed_amounts

FORWARD_SAT = 125_000


def check_forward(cluster, is_control):
    cluster.call_ledger("simsetsplitrejection", False)
    forwards = [] if is_control else [Forward(510_000, pending_count=28)]
    forwards.append(Forward(FORWARD_SAT, expiry_offset=5))
    amounts_sat = list_unclaimed_amounts(cluster, forwards, {14: (175, 200)}, funding_sat=2_000_000)
    expected = f"the paid forward of {FORWARD_SAT} sat is claimed by its expiry"
    return FORWARD_SAT not in amounts_sat, expected, f"unclaimed at expiry: {amounts_sat} sat"


run_check(check_forward)
