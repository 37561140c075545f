"""Sends HTLCs to the reference node, and processes its answers."""

import select
import time
from collections.abc import Callable

from checks import Fields, require_true, wait_until
from onion import ReceivedOnion, SentOnion
from peer import NODE, PEER, build_addition, build_fulfillment
from wire_channel import (
    COMMITMENT_SIGNED,
    REVOKE_AND_ACK,
    UPDATE_FAIL,
    UPDATE_FAIL_MALFORMED,
    UPDATE_FULFILL,
    WireChannel,
    prefix_u16_length,
)
from wire_setup import get_summary


def process_messages(channel: WireChannel, duration_s: float) -> None:
    """Applies the node's messages for `duration_s`, and sends each revocation and commitment that the peer owes."""
    deadline_s = time.monotonic() + duration_s
    while select.select([channel.socket], [], [], max(0, deadline_s - time.monotonic()))[0]:
        message_type, body = channel.receive_message()
        channel.apply_message(message_type, body)
        if message_type == COMMITMENT_SIGNED:
            channel.send_revocation()
        if message_type in (COMMITMENT_SIGNED, REVOKE_AND_ACK) and channel.peer.is_commitment_due(NODE):
            channel.send_commitment()


def process_until(
    channel: WireChannel, predicate: Callable[[], object], description: str, timeout_s: float = 30
) -> None:
    def process_and_check() -> object:
        process_messages(channel, 0.05)
        return predicate()

    wait_until(process_and_check, description, timeout_s)


def process_until_idle(channel: WireChannel) -> None:
    """Processes messages until neither party owes one, and the node has stored the peer's last secret."""
    peer = channel.peer

    def is_idle() -> bool:
        are_revoked = all(party.revoked_count == len(party.commitments) - 1 for party in peer.parties)
        if not are_revoked or peer.is_commitment_due(NODE) or peer.is_commitment_due(PEER):
            return False
        return bool(get_summary(channel)["remote_number"] == peer.parties[PEER].revoked_count)

    process_until(channel, is_idle, "an idle channel")


def get_removal(channel: WireChannel, htlc_id: int) -> str | None:
    """Returns "fail" or "fulfill" if the node has removed the peer's HTLC `htlc_id`."""
    for update in channel.peer.parties[NODE].updates:
        if htlc_id in (update.get("fail"), update.get("fulfill", {}).get("htlc_id")):
            return next(iter(update))
    return None


def expect_removal(channel: WireChannel, htlc_id: int, expected_kind: str, timeout_s: float = 30) -> None:
    description = f"update_{expected_kind}_htlc for HTLC {htlc_id}"
    process_until(channel, lambda: get_removal(channel, htlc_id), description, timeout_s)
    kind = get_removal(channel, htlc_id)
    require_true(kind == expected_kind, f"expected {description}, got update_{kind}_htlc")


def expect_failure_by_height(channel: WireChannel, htlc_id: int, cltv_expiry: int) -> None:
    """Mines single blocks, and requires update_fail_htlc for `htlc_id` no later than at height `cltv_expiry`."""
    while not get_removal(channel, htlc_id) and channel.cluster.get_height() < cltv_expiry:
        channel.cluster.mine_and_wait(1)
        process_messages(channel, 0.5)
    expect_removal(channel, htlc_id, "fail")


def request_forward(
    incoming: WireChannel, outgoing: WireChannel, amount_msat: int, outgoing_expiry: int, preimage: bytes = bytes(32)
) -> int:
    """Commits an HTLC on `incoming` that asks for a forward to `outgoing`, and returns its cltv_expiry."""
    incoming_expiry = outgoing_expiry + 40
    incoming.add_forward(build_addition(amount_msat, incoming_expiry, preimage), outgoing, amount_msat, outgoing_expiry)
    incoming.commit_updates()
    return incoming_expiry


def send_fulfillment(channel: WireChannel, htlc_id: int, preimage: bytes = bytes(32)) -> None:
    channel.send_message(UPDATE_FULFILL, channel.channel_id, htlc_id.to_bytes(8), preimage)
    channel.peer.parties[PEER].updates.append(build_fulfillment(htlc_id, preimage))


def fail_with_message(channel: WireChannel, addition: bytes, message: bytes) -> ReceivedOnion:
    """Peels the onion of the node's `update_add_htlc`, and commits a failure with `message` for its sender."""
    onion = ReceivedOnion(addition[84:], channel.node_key, addition[48:80])
    reason = prefix_u16_length(onion.build_reason(message))
    channel.send_message(UPDATE_FAIL, channel.channel_id, addition[32:40], reason)
    channel.peer.parties[PEER].updates.append({"fail": int.from_bytes(addition[32:40])})
    channel.commit_updates()
    return onion


def require_replay_refusal(channel: WireChannel, addition: Fields, onion: SentOnion) -> None:
    channel.send_update(addition, onion=onion)
    channel.commit_updates()
    code = channel.receive_update(UPDATE_FAIL_MALFORMED)[72:74]
    require_true(code == b"\xc0\x05", f"expected invalid_onion_hmac for a replay, got {code.hex()}")


def send_part(channel: WireChannel, payment_hash: bytes, amount_msat: int, cltv_expiry: int) -> None:
    channel.send_update({"add": {"amount_msat": amount_msat, "payment_hash": payment_hash, "cltv_expiry": cltv_expiry}})
