"""As `capped_claims_outnumber_outputs`, but the ledger rejects the split of the reserve's only output.

With `--control` blocks take 100 sat/vB.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forwards(cluster, is_control):
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (100 if is_control else 150, 177)})


run_check(check_forwards)
