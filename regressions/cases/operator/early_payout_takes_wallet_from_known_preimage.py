"""With an empty fee reserve, `recover sweep --drain-early` must leave a fee input for an HTLC with a known preimage.

The outgoing peer has fulfilled a forward of 200,000 sat while the incoming peer is offline. Each `estimatesmartfee`
takes 300 ms. With --control the sweep runs without the option.
"""

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES


def check_claim(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([0, 1])
    payment_id = peers.hold_forward(incoming, outgoing, 200_000, cluster.get_height() + 100)
    peers.set_offline(0)
    require_true(retry_until(lambda: 0 not in peers.connected), "the incoming peer is connected")
    peers.resolve_htlc(outgoing, payment_id)
    require_true(retry_until(lambda: ("outgoing", "fulfilled") in peers.changes[payment_id]), "no fulfillment")
    approval = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all --fee-reserve")
    cluster.run_command(f"wallet withdraw --dir node --approval {approval}")
    cluster.generate_blocks(6)
    require_true(cluster.get_balance(cluster.reserve_address) == 0, "the reserve is not empty")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    behavior = {"estimate_sat_per_vb": 10, "mining_sat_per_vb": 10, "delays_ms": {"estimatesmartfee": 300}}
    cluster.call_ledger("simsetbehavior", behavior)
    option = "" if is_control else " --drain-early"
    cluster.spawn_process("sweep", f"recover sweep --dir rescue --plan plan.proposal --slot-count 100{option}")
    retry_until(lambda: len(cluster.call_ledger("getrawmempool")) >= 4, 15)
    cluster.generate_blocks(10, 1, 1.5)
    spend = cluster.call_ledger("simgetspend", "{}:{}".format(*peers.outpoints[incoming]))
    # Output 0 is the anchor, and output 1 the HTLC.
    is_claimed = bool(spend and cluster.call_ledger("simgetspend", f"{spend['txid']}:1"))
    return is_claimed, "a claim of the incoming HTLC within 10 blocks", f"{is_claimed=}, is_closed={bool(spend)}"


run_scenario(check_claim)
