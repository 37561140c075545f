"""A payout's replacement must omit the inputs that a rise from 10 to 500 sat/vB has made uneconomic.

The wallet has one output of 20,000,000 sat and three of 1,200 sat. With --control it has only the first.
"""

from deployment import DESTINATION
from rotation_harness import run_scenario
from sweep_harness import set_feerates, start_sweep

MIN_PAYOUT_SAT = 19_942_500


def check_payout(cluster, is_control):
    outputs = [(20_000_000, 1)] + ([] if is_control else [(1_200, 3)])
    start_sweep(cluster, outputs, 10)
    set_feerates(cluster, 500)
    status, paid_sat = cluster.mine_until_exit("sweep", 300), cluster.get_balance(DESTINATION)
    return (
        status == 0 and paid_sat >= MIN_PAYOUT_SAT,
        f"exit status 0 and a payout of at least {MIN_PAYOUT_SAT} sat",
        f"{status=}, {paid_sat=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout)
