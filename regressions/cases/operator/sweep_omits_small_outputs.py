"""`recover sweep` must pay out each output that exceeds its own fee, if the payout's fee stays within the cap.

At 100 sat/vB an input costs 5,750 sat. The wallet has ten outputs of 10,000 sat, or with --control of 20,000 sat.
"""

from operator_harness import approve_plan, freeze_devices, mine_until_exit
from rotation_harness import run_scenario

EXPECTED_FAILURE = r"status=0, wallet_sat=105000:"
DEVICE_INDEXES, DUST_SAT = (0, 1, 2), 5_000


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.fund_address(cluster.wallet_address, 20_000 if is_control else 10_000, 10)
    cluster.fund_address(cluster.wallet_address, DUST_SAT, 1)
    for index in DEVICE_INDEXES:
        cluster.start_voter(f"device{index}")
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 100})
    freeze_devices(cluster, DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.start_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    status = mine_until_exit(cluster, "sweep", 600)
    wallet_sat = cluster.get_balance(cluster.wallet_address)
    return (
        (status, wallet_sat) == (0, DUST_SAT),
        f"exit status 0, and only the output of {DUST_SAT} sat in the wallet",
        f"{status=}, {wallet_sat=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout)
