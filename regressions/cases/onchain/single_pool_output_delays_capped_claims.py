"""As `capped_claims_outnumber_outputs`, but the pool has one output, which pays one claim above its budget in a block.

With `--control` blocks take 85 sat/vB, which the budgets buy.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed

EXPECTED_FAILURE = r"unclaimed at expiry: \[100000"


def check_forwards(cluster, is_control):
    return check_all_claimed(cluster, [Forward(100_000)] * 28, {14: (85 if is_control else 150, 177)}, output_count=1)


run_check(check_forwards)
