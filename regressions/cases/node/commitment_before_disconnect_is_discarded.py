"""The sender acknowledges a fulfillment, signs it, and closes the connection in order, all in one segment.

The node must store both messages. Otherwise its commitment keeps the HTLC, and it force closes before the expiry.
--control: the sender closes the connection only after the node's reply.
"""

import socket

from node_actions import PUSH_MSAT
from node_harness import poll_until, run_scenario
from wire_channel import COMMITMENT_SIGNED, REVOKE_AND_ACK, UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment
from wire_setup import get_summary, open_ready_channel


def check_last_commitment(cluster, is_control):
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 200)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    incoming.expect_message(COMMITMENT_SIGNED)
    incoming.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not is_control)
    incoming.send_revocation()
    incoming.send_commitment()
    if is_control:
        incoming.expect_message(REVOKE_AND_ACK)
    incoming.socket.shutdown(socket.SHUT_WR)
    if not poll_until(lambda: get_summary(incoming)["pending_htlc_count"] == 0, 15):
        return f"expected no pending HTLC, got {get_summary(incoming)}"
    return None


run_scenario(check_last_commitment)
