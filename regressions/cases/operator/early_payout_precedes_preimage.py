"""`recover sweep --drain-early` must keep a fee input for an incoming HTLC whose outgoing HTLC is still pending.

The outgoing peer force closes before the plan, which therefore omits its channel. The incoming channel has no balance
of ours. 12 blocks after the sweep's start, the outgoing peer claims the forward of 200,000 sat with the preimage.
With --control the sweep runs without the option.
"""

from checks import require_true
from deployment import retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES, set_feerates

BROADCAST_LATEST, CLAIM_HTLCS = b"\x04\x00", b"\x05"


def check_claim(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    request_id = peers.request_channel(0, push_sat=0)
    incoming = require_true(retry_until(lambda: peers.funded.get(request_id)), "no incoming channel")
    [outgoing] = peers.open_channels([1])
    require_true(retry_until(lambda: incoming in peers.usable), "the incoming channel is unusable")
    peers.hold_forward(incoming, outgoing, 200_000)
    peers.wait_until_idle(incoming, outgoing)
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.freeze_devices(DEVICE_INDEXES)
    peers.send_action(outgoing, BROADCAST_LATEST)
    funding_output = "{}:{}".format(*peers.outpoints[outgoing])
    require_true(retry_until(lambda: cluster.call_ledger("simgetspend", funding_output)), "no outgoing commitment")
    cluster.generate_blocks(7)
    require_true(peers.is_funding_spent(outgoing), "the outgoing channel is open")
    approve_plan(cluster, DEVICE_INDEXES)
    set_feerates(cluster, 10)

    option = "" if is_control else " --drain-early"
    cluster.spawn_process("sweep", f"recover sweep --dir rescue --plan plan.proposal --slot-count 100{option}")
    require_true(retry_until(lambda: "channels:" in cluster.read_log("sweep"), 60), "the sweep did not start")
    cluster.generate_blocks(12, 1, 0.7)
    transaction_count = len(peers.transactions)
    peers.send_action(outgoing, CLAIM_HTLCS)
    require_true(retry_until(lambda: len(peers.transactions) > transaction_count), f"no claim: {peers.errors}")
    cluster.generate_blocks(20, 1, 0.7)
    spend = cluster.call_ledger("simgetspend", "{}:{}".format(*peers.outpoints[incoming]))
    # Output 0 is the anchor, and output 1 the HTLC.
    is_claimed = bool(spend and cluster.call_ledger("simgetspend", f"{spend['txid']}:1"))
    reserve_sat = cluster.get_balance(cluster.reserve_address)
    actual = f"{is_claimed=}, is_closed={bool(spend)}, {reserve_sat=}"
    return is_claimed, "a claim of the incoming HTLC within 20 blocks of the preimage", actual


run_scenario(check_claim)
