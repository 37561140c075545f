"""A payout must omit an input that the mempool has spent since `recover sweep` listed the wallet's outputs.

The wallet needs three payouts, and each `submitpackage` takes 4 s. After the first, an evicted withdrawal of the
third one's input returns to the mempool. With --control it returns before the sweep.
"""

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sweep_harness import DEVICE_INDEXES, wait_for_payouts


def check_withdrawal(cluster, is_control):
    fund_address, cluster.fund_address = cluster.fund_address, lambda *_: None
    cluster.set_up(slot_pool_size=4)
    fund_address(cluster.wallet_address, 30_000, 1)
    cluster.start_all()
    approval = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all")
    cluster.run_command(f"wallet withdraw --dir node --approval {approval}")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    (txid,) = cluster.call_ledger("getrawmempool")
    withdrawal = cluster.call_ledger("getrawtransaction", txid)
    cluster.call_ledger("simevict", txid)
    for value_sat in (2_000_000, 90_000):
        fund_address(cluster.wallet_address, value_sat, 1)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 30, "delays_ms": {"submitpackage": 4000}})
    if is_control:
        cluster.call_ledger("sendrawtransaction", withdrawal)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
    wait_for_payouts(cluster, 1)
    cluster.call_ledger("sendrawtransaction", withdrawal)
    require_true(txid in cluster.call_ledger("getrawmempool"), "the withdrawal did not return to the mempool")
    # `sweep` logs its payouts after the last one.
    require_true(retry_until(lambda: "paid the wallet" in cluster.read_log("sweep"), 60), "no payout in the log")
    is_pending = txid in cluster.call_ledger("getrawmempool")
    return is_pending, "the withdrawal in the mempool", f"{is_pending=}"


run_scenario(check_withdrawal)
