"""As `overstated_estimate_limits_large_close`, but the ledger rejects the split of the reserve's only output.

With `--control` there is no second forward.
"""

from onchain_harness import run_check
from reserve_scenario import Forward, check_all_claimed


def check_forward(cluster, is_control):
    forwards = [Forward(1_100_000, pending_count=28)] + ([] if is_control else [Forward(2_000_000, expiry_offset=10)])
    return check_all_claimed(cluster, forwards, {14: (330, 380)}, funding_sat=3_000_000)


run_check(check_forward)
