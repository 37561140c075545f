"""A first `recover sweep --drain-early` must leave fee inputs for the planned closes and for an HTLC transaction.

Each `estimatesmartfee` takes 300 ms until the closes confirm, and the wallet also has 20 outputs of 14,000 sat.
With --control the sweep runs without the option.
"""

from checks import require_true
from deployment import retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES


def check_closes(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    peers.hold_forward(*channels, 200_000)
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.fund_address(cluster.wallet_address, 14_000, 20)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    feerates = {"estimate_sat_per_vb": 10, "mining_sat_per_vb": 10}
    cluster.call_ledger("simsetbehavior", feerates | {"delays_ms": {"estimatesmartfee": 300}})
    option = "" if is_control else " --drain-early"
    cluster.spawn_process("sweep", f"recover sweep --dir rescue --plan plan.proposal --slot-count 100{option}")
    funding_outputs = [dict(zip(("txid", "vout"), peers.outpoints[channel], strict=True)) for channel in channels]

    def count_closes():
        return sum("spendingtxid" in spend for spend in cluster.call_ledger("gettxspendingprevout", funding_outputs))

    if not retry_until(lambda: count_closes() == 2, 60):
        return False, "2 closes in the mempool", f"{count_closes()} closes"
    cluster.call_ledger("simsetbehavior", feerates)
    cluster.generate_blocks(1)
    if not is_control:
        require_true(retry_until(lambda: "paid the wallet" in cluster.read_log("sweep"), 60), "no early payout")
    status = cluster.mine_until_exit("sweep", 1500, 0.02)
    last_line = cluster.read_last_line("sweep")
    return (
        status == 0 and " 0 sat remain" in last_line,
        "exit status 0 and no remaining output",
        f"{status=}: {last_line}",
    )


run_scenario(check_closes)
