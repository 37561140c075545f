"""With `max_claim_fee_percent = 90`, a replacement at 500 sat/vB must omit inputs worth less than their fee.

The wallet has 100 outputs of 40,000 sat and 20 of 20,000 sat. With --control it has only the former.
"""

from deployment import DESTINATION
from rotation_harness import run_scenario
from sweep_harness import set_feerates, start_sweep

MIN_PAYOUT_SAT = 1_096_250


def check_payout(cluster, is_control):
    outputs = [(40_000, 100)] + ([] if is_control else [(20_000, 20)])
    start_sweep(cluster, outputs, 100, "max_claim_fee_percent = 90\n")
    set_feerates(cluster, 500)
    status, paid_sat = cluster.mine_until_exit("sweep", 300), cluster.get_balance(DESTINATION)
    return (
        status == 0 and paid_sat >= MIN_PAYOUT_SAT,
        f"exit status 0 and a payout of at least {MIN_PAYOUT_SAT} sat",
        f"{status=}, {paid_sat=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout)
