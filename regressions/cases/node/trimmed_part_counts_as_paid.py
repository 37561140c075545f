"""A peer fulfills one of two parts on a channel, and closes it. The other part has no output, and `pay` exits with 0.

--control: the peer fulfills both parts.
"""

import copy
import os

from checks import require_true, wait_until
from node_actions import allow_payments, start_command
from node_harness import broadcast_peer_commitment, run_scenario, send_failure
from peer import NODE
from taproot import hash_bytes
from wire_channel import COMMITMENT_SIGNED, PING, REVOKE_AND_ACK
from wire_htlcs import send_fulfillment
from wire_setup import get_summary, open_ready_channel

PREIMAGE = bytes([7]) * 32
# The first channel can send 90,000 sat, and the second 89,000.
PUSH_AMOUNTS_MSAT, AMOUNT_MSAT = (100_000_000, 99_000_000), 90_100_000


def list_part_amounts(channel):
    return [update["add"]["amount_msat"] // 1000 for update in channel.peer.parties[NODE].updates]


def process_shared_connection(channels, predicate):
    """Answers the node's messages for all `channels`, until `predicate` holds and no party owes a message."""

    def is_idle(channel):
        return all(
            party.revoked_count == len(party.commitments) - 1 and not channel.peer.is_commitment_due(owner)
            for owner, party in enumerate(channel.peer.parties)
        )

    while not (predicate() and all(map(is_idle, channels))):
        message_type, body = channels[0].receive_message()
        channel = next(channel for channel in channels if message_type == PING or body[:32] == channel.channel_id)
        channel.apply_message(message_type, body)
        if message_type == COMMITMENT_SIGNED:
            channel.send_revocation()
        if message_type in (COMMITMENT_SIGNED, REVOKE_AND_ACK) and channel.peer.is_commitment_due(NODE):
            channel.send_commitment()


def check_payment(cluster, is_control):
    allow_payments(cluster)
    first = open_ready_channel(cluster, PUSH_AMOUNTS_MSAT[0])
    closed = copy.copy(first)
    closed.channel_id = os.urandom(32)
    closed.open_channel(PUSH_AMOUNTS_MSAT[1])
    wait_until(lambda: get_summary(closed)["is_usable"], "a usable channel")
    channels = first, closed
    terms = "--payment-hash", hash_bytes(PREIMAGE).hex(), "--amount-msat", AMOUNT_MSAT
    with start_command(cluster, "pay", "--peer-id", first.node_id.hex(), *terms) as process:
        process_shared_connection(channels, lambda: all(map(list_part_amounts, channels)))
        # The retry fills the other channel, which then has two parts.
        send_failure(first, 0)
        first.send_commitment()
        process_shared_connection(channels, lambda: all(len(list_part_amounts(channel)) == 2 for channel in channels))
        require_true(list_part_amounts(closed) == [100, 88_900], f"unexpected parts {list_part_amounts(closed)}")
        send_fulfillment(first, 1, PREIMAGE)
        first.send_commitment()
        process_shared_connection(channels, lambda: True)
        for htlc_id in (0, 1) if is_control else (1,):
            send_fulfillment(closed, htlc_id, PREIMAGE)
        closed.send_commitment()
        closed.expect_message(COMMITMENT_SIGNED)
        broadcast_peer_commitment(closed)
        cluster.mine_and_wait(6)
        output = " ".join(process.communicate(timeout=30)[0].split())
    expected = (0, "") if is_control else (1, "got 90000000 msat")
    if process.returncode == expected[0] and expected[1] in output:
        return None
    return f"expected exit status and text {expected}, got {process.returncode}: {output}"


run_scenario(check_payment)
