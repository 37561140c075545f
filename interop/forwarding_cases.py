"""Forwards of the reference node across failures, crossing updates and restarts."""

import resource
import select
import struct
import subprocess
from contextlib import suppress

from checks import TIMEOUT_S, require_true, wait_until
from cluster import Cluster
from node_actions import PUSH_MSAT
from onion import build_final_payload
from peer import build_addition
from registry import register_node_case, require_anchors
from wire_channel import (
    CHANNEL_READY,
    UPDATE_ADD,
    UPDATE_FULFILL,
)
from wire_htlcs import expect_removal, fail_with_message, process_until_idle, request_forward, send_fulfillment
from wire_setup import (
    open_ready_channel,
    require_open,
)


@register_node_case
def relay_failure_reason(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/30

    BOLT 4: an intermediate node returns the downstream failure, so that the payer can tell a permanent one.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    expiry = cluster.get_height() + 200
    request_forward(incoming, outgoing, 5_000_000, expiry)
    # incorrect_or_unknown_payment_details
    message = struct.pack(">HQI", 0x400F, 5_000_000, cluster.get_height())
    onion = fail_with_message(outgoing, outgoing.receive_update(UPDATE_ADD), message)
    is_expected = onion.is_final and onion.records == build_final_payload(5_000_000, expiry)
    require_true(is_expected, f"unexpected payload {onion.records}")
    failure = incoming.receive_failure()
    require_true(failure == (1, message), f"expected {message.hex()} of hop 1, got {failure}")


@require_anchors
@register_node_case
def cross_htlcs_into_funder_reserve(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/7657

    The funding peer offers all that it can afford while an HTLC of the node is on the wire. The fee of both takes
    the funder below its reserve, for which neither party is at fault.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    outgoing.send_update({"feerate_per_kw": 20_000})
    outgoing.commit_updates()
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    require_true(select.select([outgoing.socket], [], [], TIMEOUT_S)[0], "no update_add_htlc")
    spendable_sat = 600_000 - 10_000 - 660 - (968 + 172) * 20
    outgoing.send_update(build_addition(spendable_sat * 1000, cluster.get_height() + 200, b"\1" * 32))
    outgoing.send_commitment()
    expect_removal(outgoing, 0, "fail")
    process_until_idle(outgoing)
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    expect_removal(incoming, 0, "fulfill")
    require_open(outgoing)


@register_node_case
def retransmit_ready_before_first_commitment(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/169

    The node's first commitment_signed is lost. After a restart it sends channel_ready, the HTLC and the signature,
    in that order.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    first_addition = outgoing.receive_message()
    cluster.restart_node()
    outgoing.reestablish_channel()
    message_type = outgoing.receive_message()[0]
    require_true(message_type == CHANNEL_READY, f"expected channel_ready first, got type {message_type}")
    require_true((UPDATE_ADD, outgoing.receive_update(UPDATE_ADD)) == first_addition, "update_add_htlc differs")
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    incoming.reestablish_channel()
    expect_removal(incoming, 0, "fulfill")


@register_node_case
def resume_after_full_disk(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/2416

    Every write of the node fails when the preimage of a forward arrives. After a restart both channels settle.
    """
    cluster.stop_last_process()
    # The node inherits that SIGXFSZ is ignored, so a write above RLIMIT_FSIZE returns an error.
    command = [cluster.binary, "node", "--dir", str(cluster.node_directory)]
    node = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, text=True, restore_signals=False
    )
    cluster.processes["node"] = node
    cluster.wait_for_control_socket()
    cluster.wait_until_node_is_ready()
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 200)
    outgoing.receive_update(UPDATE_ADD)
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
    with suppress(ConnectionError):
        outgoing.send_message(UPDATE_FULFILL, outgoing.channel_id, bytes(8), bytes(32))
    wait_until(lambda: node.poll() is not None, "the node's exit after a failed write")
    require_true(node.returncode == 1, f"expected exit status 1, got {node.returncode}")
    cluster.restart_node()
    for channel in (incoming, outgoing):
        channel.reestablish_channel()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    expect_removal(incoming, 0, "fulfill")
    for channel in (incoming, outgoing):
        require_open(channel)
