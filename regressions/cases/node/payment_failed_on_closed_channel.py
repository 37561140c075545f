"""A starting node lets a peer fail a payment whose HTLC that peer can claim on its confirmed commitment.

The commitment confirms while the node is down. The ledger then refuses `gettxout` and `getblock`.
--control: the ledger answers.
"""

import os
import signal

from checks import CheckError, require_true, wait_until
from node_actions import PUSH_MSAT, allow_payments, start_command
from node_harness import broadcast_peer_commitment, run_scenario, send_failure
from wire_channel import REVOKE_AND_ACK, UPDATE_ADD, WireChannel
from wire_htlcs import process_until_idle
from wire_setup import get_summary, open_ready_channel


def check_payment(cluster, is_control):
    allow_payments(cluster)
    channel = open_ready_channel(cluster, PUSH_MSAT)
    terms = ("--payment-hash", os.urandom(32).hex(), "--amount-msat", 50_000_000)
    with start_command(cluster, "pay", "--peer-id", channel.node_id.hex(), *terms):
        channel.receive_update(UPDATE_ADD)
        process_until_idle(channel)
    cluster.stop_last_process(signal.SIGKILL)
    broadcast_peer_commitment(channel)
    cluster.mine_blocks(3)
    require_true(channel.is_funding_spent(), "the funding output is unspent")
    if not is_control:
        errors = {method: {"code": -28, "message": "Loading block index"} for method in ("gettxout", "getblock")}
        cluster.call_ledger("simsetbehavior", {"errors": errors})
    cluster.spawn_node()

    def wait_for_close():
        cluster.call_ledger("simsetbehavior", {})
        wait_until(lambda: get_summary(channel)["phase"] != "ready", "a closing channel")

    def connect_with_timeout():
        WireChannel.connect_node(channel)
        channel.socket.settimeout(8)

    wait_until(lambda: cluster.call_node("get_info")["health"]["is_available"], "an update quorum")
    if is_control:
        wait_for_close()
    channel.connect_node = connect_with_timeout
    try:
        channel.reestablish_channel()
        send_failure(channel, 0)
        channel.send_commitment()
        channel.expect_message(REVOKE_AND_ACK)
    except (CheckError, OSError) as error:
        print(f"the exchange ended: {error}")
        wait_for_close()
        return None
    return "expected no update on a channel with a spent funding output, got revoke_and_ack for update_fail_htlc"


run_scenario(check_payment)
