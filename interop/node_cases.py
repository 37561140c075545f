"""Cases for the reference node's peer port, from public bug reports and from the BOLTs."""

import select
import struct
import time
from contextlib import suppress

from checks import TIMEOUT_S, CheckError, require_true
from cluster import Cluster, mine_until
from peer import FEE_UPDATE, build_addition
from registry import register_node_case, require_anchors
from wire_channel import (
    CHANNEL_REESTABLISH,
    COMMITMENT_SIGNED,
    ERROR,
    REVOKE_AND_ACK,
    SHUTDOWN,
    UPDATE_FEE,
    WireChannel,
    encode_tlv,
)
from wire_setup import accept_wire_channel, expect_refusal, open_wire_channel


@require_anchors
@register_node_case
def ignore_odd_extensions(cluster: Cluster) -> None:
    """Control: odd feature bits, messages and TLVs are ignored in a channel's whole life."""
    channel = WireChannel(cluster, (9, 15, 999))
    channel.request_channel(400_000_000)
    channel.fund_channel()
    channel.receive_ready()
    channel.send_ready(encode_tlv(1, bytes(8)))
    channel.send_message(32769, b"custom")
    channel.reestablish_channel()
    channel.send_update(FEE_UPDATE, encode_tlv(106823, b"\1"))
    channel.commit_updates()
    channel.send_shutdown()
    channel.propose_close(500)


@register_node_case
def accept_assumed_features(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/1810: init requires bits 8 and 14, which BOLT 9 marks as ASSUMED."""
    WireChannel(cluster, (8, 14)).check_connection()


@register_node_case
def commit_blinded_htlc(cluster: Cluster) -> None:
    """An HTLC that the peer relays in a blinded route has TLV 0; it must be committed, then failed."""
    channel = open_wire_channel(cluster)
    channel.send_update(build_addition(5_000_000, cluster.get_height() + 200), encode_tlv(0, channel.node_id))
    channel.commit_updates()


@register_node_case
def close_on_zero_reestablish(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/issues/854: a peer without state sends commitment number 0 and no nonce."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.socket.close()
    channel.connect_node()
    channel.expect_message(CHANNEL_REESTABLISH)
    channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, bytes(48), channel.node_id)
    try:
        channel.expect_message(ERROR)
    except CheckError as error:
        outpoint = channel.peer.funding_txid[::-1].hex(), channel.peer.funding_index, False
        mine_until(cluster, lambda: not cluster.call_ledger("gettxout", *outpoint), f"the force close ({error})", 1)


@require_anchors
@register_node_case
def sign_fee_update_after_shutdown(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/1691: update_fee, shutdown, and only then commitment_signed."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_update(FEE_UPDATE)
    channel.send_shutdown()
    channel.expect_message(SHUTDOWN)
    channel.commit_updates()
    channel.propose_close(500)


@require_anchors
@register_node_case
def cross_fee_update_and_last_revocation(cluster: Cluster) -> None:
    """https://github.com/lightning/bolts/pull/367: after shutdown, update_fee crosses our last revoke_and_ack."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_update(build_addition(5_000_000, cluster.get_height() + 200))
    channel.commit_updates()
    channel.send_shutdown()
    channel.expect_message(COMMITMENT_SIGNED)
    if not channel.shutdown:
        channel.expect_message(SHUTDOWN)
    channel.send_revocation()
    channel.send_commitment()
    # Simulates latency: the peer has not read revoke_and_ack, so BOLT 2 still allows update_fee.
    require_true(select.select([channel.socket], [], [], TIMEOUT_S)[0], "no revoke_and_ack")
    channel.send_update(FEE_UPDATE)
    channel.expect_message(REVOKE_AND_ACK)
    channel.commit_updates()
    channel.propose_close(500)


@require_anchors
@register_node_case
def keep_reserve_in_fee_update(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/6953: our update_fee leaves the reserve that we owe."""
    channel = accept_wire_channel(cluster, 25_500, channel_reserve_sat=1_000)
    channel.send_ready()
    cluster.call_ledger("simsetminfeerate", 25_000)
    cluster.call_ledger("simmine", 1)
    channel.socket.settimeout(10)
    try:
        [feerate_per_kw] = struct.unpack(">32xI", channel.expect_message(UPDATE_FEE))
    except CheckError as error:
        require_true("no message" in str(error), str(error))
        return
    balance_sat = 25_500 - 660 - 968 * feerate_per_kw // 1000
    require_true(balance_sat >= 1_000, f"update_fee {feerate_per_kw} leaves {balance_sat} sat; the reserve is 1000 sat")


@require_anchors
@register_node_case
def resume_after_fee_spike(cluster: Cluster) -> None:
    """A spike whose fee would leave our small channel without outputs must not block it afterwards."""
    channel = accept_wire_channel(cluster, 25_000, channel_reserve_sat=1_000)
    channel.send_ready()
    for feerate_per_kw in (25_000, 253):
        cluster.call_ledger("simsetminfeerate", feerate_per_kw)
        time.sleep(5)
    cluster.stop_last_process()
    cluster.start_node()
    channel.reestablish_channel()
    channel.socket.settimeout(3)
    with suppress(TimeoutError):
        while True:
            channel.apply_message(*channel.receive_message())


@register_node_case
def answer_shutdown_before_peer_ready(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/6497: after our channel_ready, shutdown MUST be answered."""
    channel = accept_wire_channel(cluster, 1_000_000, minimum_depth=6)
    channel.send_shutdown()
    channel.expect_message(SHUTDOWN)


@register_node_case
def wait_for_slow_funder(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/5192: the funder takes 65 s to sign a PSBT."""
    channel = WireChannel(cluster)
    channel.request_channel()
    time.sleep(65)
    channel.fund_channel()


@register_node_case
def refuse_feerate_of_other_format(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/11201: feerate_per_kw is 0 only for zero-fee commitments."""
    expect_refusal(cluster, "feerate", feerate_per_kw=0 if cluster.uses_anchors else 253)


@register_node_case
def check_opening_limits(cluster: Cluster) -> None:
    """Extreme valid terms are accepted; valid terms outside docs/policy.md are refused by name."""
    WireChannel(cluster).request_channel(max_htlc_value_in_flight_msat=1, max_accepted_htlcs=1, to_self_delay=2_016)
    expect_refusal(cluster, "to_self_delay", to_self_delay=72)
    expect_refusal(cluster, "htlc_minimum", htlc_minimum_msat=1_000_001)
    expect_refusal(cluster, "dust_limit_sat", dust_limit_sat=1_001)
