"""A repeated `recover sweep` reports completion while the payout has one confirmation.

A one-block reorganization and an eviction then leave all funds in the wallet. With --control `sweep` is not restarted.
"""

import re

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario


def check_payout_depth(cluster, is_control):
    def list_payout_txids():
        return set(re.findall(r"destination txid=(\w{64})", cluster.read_log("sweep")))

    cluster.set_up(slot_pool_size=4, limits="fee_reserve_sat = 0")
    cluster.start_all()
    require_true(retry_until(lambda: cluster.get_status()["free_slot_count"] == 4), "the slot pool is not full")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.freeze_devices((0, 1, 2))
    approve_plan(cluster, (0, 1, 2))
    command = "recover sweep --dir rescue --plan plan.proposal --slot-count 100"
    cluster.spawn_process("sweep", command)
    require_true(retry_until(lambda: len(list_payout_txids()) == 2), "no payout of both accounts")
    cluster.generate_blocks(1)
    if not is_control:
        cluster.stop_process("sweep")
        cluster.spawn_process("sweep", command)
    early_status = cluster.wait_for_exit("sweep", 8)

    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    for txid in list_payout_txids():
        cluster.call_ledger("simevict", txid)
    cluster.generate_blocks(2)
    status = cluster.mine_until_exit("sweep", 60, 0.5)
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        early_status is None and status == 0 and paid_sat > 0,
        "exit status 0 only at confirmation_depth",
        f"status {early_status} at depth 1, and finally {paid_sat} sat paid: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_payout_depth)
