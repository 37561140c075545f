"""As `overstated_estimate_limits_large_close`, but the pool is empty, so only the budgets pay.

Blocks take 280 sat/vB. With `--control` there is no second forward.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forward(cluster, is_control):
    forwards = [Forward(1_100_000, pending_count=28)] + ([] if is_control else [Forward(2_000_000, expiry_offset=10)])
    return check_all_claimed(cluster, forwards, {14: (280, 380)}, funding_sat=3_000_000, output_count=0)


run_check(check_forward)
