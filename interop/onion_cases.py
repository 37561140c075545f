"""BOLT 4 on the reference node. pyln-proto builds and reads every packet."""

import hashlib
import struct

from checks import require_true, wait_until
from cluster import Cluster
from node_actions import PUSH_MSAT
from onion import (
    CHANNEL_UPDATE,
    PAYMENT_DATA,
    SHORT_CHANNEL_ID,
    ChannelUpdate,
    Records,
    SentOnion,
    build_final_payload,
    build_forward_payload,
    parse_update,
    sign_update,
    split_failure,
)
from peer import NODE, PEER, build_addition
from registry import register_node_case
from wire_channel import UPDATE_ADD, UPDATE_FAIL, UPDATE_FAIL_MALFORMED, WireChannel
from wire_htlcs import fail_with_message, request_forward, require_replay_refusal
from wire_setup import open_ready_channel, require_open

AMOUNT_MSAT = 5_000_000
PAYMENT_HASH = hashlib.sha256(bytes(32)).digest()
OPTION_SCID_ALIAS = 47


def require_equal(actual: object, expected: object, description: str) -> None:
    require_true(actual == expected, f"{description}: expected {expected!r}, got {actual!r}")


@register_node_case
def refuse_invalid_onions(cluster: Cluster) -> None:
    """Each defect of a packet or a payload gets the code and the message that BOLTs 2 and 4 name."""
    channel, expiry = open_ready_channel(cluster), cluster.get_height() + 200
    addition, final = build_addition(AMOUNT_MSAT, expiry), build_final_payload(AMOUNT_MSAT, expiry)
    for index, expected_code in ((0, 0xC004), (1, 0xC006), (700, 0xC005)):
        damaged = SentOnion([(cluster.node_id, final)], PAYMENT_HASH)
        damaged.packet = damaged.packet[:index] + bytes([damaged.packet[index] ^ 0x80]) + damaged.packet[index + 1 :]
        channel.send_update(addition, onion=damaged)
        channel.commit_updates()
        expected = hashlib.sha256(damaged.packet).digest() + expected_code.to_bytes(2)
        require_equal(channel.receive_update(UPDATE_FAIL_MALFORMED)[40:], expected, f"a change of byte {index}")

    def remove_record(records: Records, tlv_type: int) -> Records:
        return {key: value for key, value in records.items() if key != tlv_type}

    forward = build_forward_payload(channel.node_alias, AMOUNT_MSAT, expiry - 100)
    unknown_payment = struct.pack(">HQI", 0x400F, AMOUNT_MSAT, cluster.get_height())
    for cause, payloads, expected in (
        ("an unknown even record", [final | {20: b""}], struct.pack(">HBH", 0x4016, 20, 0)),
        ("no channel", [remove_record(forward, SHORT_CHANNEL_ID), final], struct.pack(">HBH", 0x4016, 6, 0)),
        ("a lower expiry", [build_final_payload(AMOUNT_MSAT, expiry + 1)], struct.pack(">HI", 18, expiry)),
        ("a lower amount", [build_final_payload(AMOUNT_MSAT + 1, expiry)], struct.pack(">HQ", 19, AMOUNT_MSAT)),
        ("no payment_data", [remove_record(final, PAYMENT_DATA)], unknown_payment),
        ("an unknown odd record and hash", [final | {21: b"odd"}], unknown_payment),
    ):
        onion = SentOnion([(cluster.node_id, payload) for payload in payloads], PAYMENT_HASH)
        channel.send_update(addition, onion=onion)
        channel.commit_updates()
        require_equal(channel.receive_failure(), (0, expected), cause)
    require_open(channel)


@register_node_case
def wrap_malformed_failure(cluster: Cluster) -> None:
    """BOLT 2: the node turns the next peer's update_fail_malformed_htlc into its own update_fail_htlc."""
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, AMOUNT_MSAT, cluster.get_height() + 200)
    onion_hash = hashlib.sha256(outgoing.receive_update(UPDATE_ADD)[84:]).digest()
    outgoing.send_message(UPDATE_FAIL_MALFORMED, outgoing.channel_id, bytes(8), onion_hash, b"\xc0\x05")
    outgoing.peer.parties[PEER].updates.append({"fail": 0})
    outgoing.commit_updates()
    require_equal(incoming.receive_failure(), (0, b"\xc0\x05" + onion_hash), "the failure")


@register_node_case
def wrap_failure_and_refuse_replay_after_restarts(cluster: Cluster) -> None:
    """A forward's failure is wrapped after a restart. Its onion is refused on any channel, before and after one."""
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    expiry = cluster.get_height() + 200
    request_forward(incoming, outgoing, AMOUNT_MSAT, expiry)
    addition = outgoing.receive_update(UPDATE_ADD)
    replay = build_addition(AMOUNT_MSAT, expiry + 50), incoming.sent_onions[0]

    def restart_node() -> None:
        cluster.restart_node()
        for channel in (incoming, outgoing):
            channel.reestablish_channel()

    require_replay_refusal(incoming, *replay)
    restart_node()
    fail_with_message(outgoing, addition, b"\x20\x02")
    require_equal(incoming.receive_failure(), (1, b"\x20\x02"), "the failure")
    require_replay_refusal(outgoing, *replay)
    # It commits the history, so that the next step's note lacks the onion's tag.
    cluster.run_command("history", "--dir", cluster.node_directory)
    require_replay_refusal(incoming, *replay)
    restart_node()
    require_replay_refusal(incoming, *replay)


@register_node_case
def encrypt_one_failure_for_each_onion(cluster: Cluster) -> None:
    """Neither a replay with a far expiry nor a retransmission after a restart reuses a failure's key stream."""
    channel, height = open_ready_channel(cluster), cluster.get_height()
    addition = build_addition(AMOUNT_MSAT, height + 200)
    onion = SentOnion([(cluster.node_id, build_final_payload(AMOUNT_MSAT, height + 5000))], PAYMENT_HASH)
    channel.send_update(addition, onion=onion)
    channel.commit_updates()
    require_equal(channel.receive_failure(), (0, struct.pack(">HI", 18, height + 200)), "the first failure")
    require_replay_refusal(channel, build_addition(AMOUNT_MSAT, height + 201), onion)

    channel.send_update(addition)
    channel.commit_updates()
    # The peer reads the failure, but does not acknowledge it.
    channel.expect_message(UPDATE_FAIL)
    channel.peer.parties[NODE].updates.pop()
    cluster.restart_node()
    channel.reestablish_channel()
    require_equal(channel.receive_update(UPDATE_FAIL_MALFORMED)[72:], b"\x80\x02", "the retransmitted failure")


@register_node_case
def send_channel_updates(cluster: Cluster) -> None:
    """The peer gets the node's terms under its own alias, and a sender gets them under the node's."""
    channel, peer_alias = WireChannel(cluster, (OPTION_SCID_ALIAS,)), bytes(range(8))
    channel.request_channel(PUSH_MSAT)
    channel.fund_channel()
    channel.receive_ready()
    channel.send_ready(b"\x01\x08" + peer_alias)

    def receive_terms() -> tuple[object, ...]:
        update = parse_update(channel.expect_message(CHANNEL_UPDATE), cluster.node_id)
        require_equal((update.message_flags, update.channel_flags), (3, cluster.node_id > channel.node_id), "flags")
        fee = update.fee_base_msat, update.fee_proportional_millionths
        return update.short_channel_id, update.cltv_expiry_delta, *fee

    require_equal(receive_terms(), (peer_alias, 40, 0, 0), "the first update")
    cluster.run_command("fees", "set", "--base-msat", "7", "--proportional-ppm", "9", "--dir", cluster.node_directory)
    require_equal(receive_terms(), (peer_alias, 40, 7, 9), "the update for new fees")
    cluster.restart_node()
    channel.reestablish_channel()
    require_equal(receive_terms(), (peer_alias, 40, 7, 9), "the update after a restart")

    incoming = open_ready_channel(cluster)
    request_forward(incoming, channel, AMOUNT_MSAT, cluster.get_height() + 200)
    failure, update = split_failure(incoming.receive_failure()[1], cluster.node_id)
    require_equal(failure, struct.pack(">HQ", 0x100C, AMOUNT_MSAT), "the failure")
    require_equal(update and (update.short_channel_id, update.fee_base_msat), (channel.node_alias, 7), "its update")


@register_node_case
def store_peer_updates(cluster: Cluster) -> None:
    """The node keeps the peer's signed terms across a restart, whether they name its alias or the real id."""
    channel, peer_alias = WireChannel(cluster), bytes(7) + b"\1"
    channel.request_channel()
    channel.fund_channel()
    channel.receive_ready()
    channel.send_ready(b"\x01\x08" + peer_alias)
    chain_hash = bytes.fromhex(cluster.call_ledger("getblockhash", 0))[::-1]
    output = cluster.call_ledger("gettxout", channel.peer.funding_txid[::-1].hex(), channel.peer.funding_index, False)
    real_id = ((cluster.get_height() + 1 - output["confirmations"]) << 40 | channel.peer.funding_index).to_bytes(8)

    def send_update(short_channel_id: bytes, fee_base_msat: int, node_key: int) -> None:
        update = ChannelUpdate(short_channel_id, fee_base_msat, 3, 0, 80, 1, fee_base_msat, 5, 10**9)
        channel.send_message(CHANNEL_UPDATE, sign_update(update, chain_hash, node_key))

    def get_route() -> tuple[str, int] | None:
        route = cluster.call_node({"show_channel": {"channel_id": channel.channel_id.hex()}})["inbound_route"]
        return (route["short_channel_id"], route["fee_base_msat"]) if route else None

    send_update(channel.node_alias, 1, channel.node_key)
    wait_until(lambda: get_route() == ("0x0x1", 1), "the update with the node's alias")
    send_update(real_id, 2, channel.node_key)
    wait_until(lambda: get_route() == ("0x0x1", 2), "the update with the real id")
    send_update(channel.node_alias, 3, channel.node_key + 1)
    # The channel handles its messages in order.
    channel.send_update(build_addition(AMOUNT_MSAT, cluster.get_height() + 200))
    channel.commit_updates()
    cluster.restart_node()
    require_equal(get_route(), ("0x0x1", 2), "the route after a forged update and a restart")
