"""`recover sweep` must replace its payout after the estimate rises from 100 to 110 sat/vB.

The wallet has one output of 500,000 sat and 100 of 6,000 sat, which cost 5,750 sat each.
With --control it has only the first.
"""

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario

DEVICE_INDEXES = (0, 1, 2)


def set_feerate(cluster, sat_per_vb):
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": sat_per_vb, "mining_sat_per_vb": sat_per_vb})


def check_payout(cluster, is_control):
    cluster.set_up(slot_pool_size=4, is_funded=False)
    cluster.fund_address(cluster.wallet_address, 500_000, 1)
    if not is_control:
        cluster.fund_address(cluster.wallet_address, 6_000, 100)
    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    set_feerate(cluster, 100)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool"), 60), "the mempool has no payout")
    set_feerate(cluster, 110)
    status = cluster.mine_until_exit("sweep", 300)
    paid_sat, wallet_sat = map(cluster.get_balance, (DESTINATION, cluster.wallet_address))
    return (
        status == 0 and paid_sat >= 480_000,
        "exit status 0 and a payout of at least 480,000 sat",
        f"{status=} after at most 300 blocks, {paid_sat=}, {wallet_sat=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout)
