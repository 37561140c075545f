"""`channel_reestablish` on the reference node."""

import struct

from cluster import Cluster, mine_until
from registry import register_node_case, require_anchors
from wire_channel import (
    CHANNEL_READY,
    CHANNEL_REESTABLISH,
    COMMITMENT_SIGNED,
    ERROR,
    UPDATE_FEE,
    WireChannel,
)
from wire_setup import accept_wire_channel, open_ready_channel


@register_node_case
def fail_channel_without_nonces(cluster: Cluster) -> None:
    """The taproot BOLT: channel_reestablish without next_local_nonces fails the channel."""
    channel = open_ready_channel(cluster, 400_000_000)
    channel.connect_node()
    channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, struct.pack(">QQ32x", 1, 0), channel.node_id)
    channel.expect_message(ERROR)
    mine_until(cluster, channel.is_funding_spent, "the force close", 1)


@register_node_case
def receive_ready_before_reestablish(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/4006: channel_ready precedes channel_reestablish."""
    channel = WireChannel(cluster)
    channel.request_channel()
    channel.fund_channel()
    channel.receive_ready()
    channel.connect_node()
    channel.send_ready()
    channel.send_message(
        CHANNEL_REESTABLISH, channel.channel_id, struct.pack(">QQ32x", 1, 0), channel.node_id, channel.encode_nonces()
    )
    channel.expect_message(CHANNEL_READY)
    channel.send_update(cluster.build_peer_update())
    channel.commit_updates()


@require_anchors
@register_node_case
def retransmit_fee_update_after_disk_loss(cluster: Cluster) -> None:
    """The peer has missed our update_fee and its commitment_signed, which must be signed for its new nonce."""
    channel = accept_wire_channel(cluster, 1_000_000)
    channel.send_ready()
    cluster.call_ledger("simsetminfeerate", 5_000)
    while channel.receive_message()[0] != COMMITMENT_SIGNED:
        pass
    cluster.restart_node_without_data()
    channel.reestablish_channel()
    channel.receive_update(UPDATE_FEE)
