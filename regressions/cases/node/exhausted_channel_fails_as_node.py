"""Each forward that the node refuses must get the failure message that BOLT 4 names for its cause.

A sender avoids every channel of a node after a code with the NODE bit. Reports: eclair 227, lnd 6803.
--control: only the next peer fails a forward.
"""

import struct

from node_actions import PUSH_MSAT, fund_wallet
from node_harness import poll_until, run_scenario
from onion import split_failure
from peer import build_addition
from wire_channel import UPDATE_ADD, WireChannel
from wire_htlcs import fail_with_message, request_forward
from wire_setup import get_summary, open_ready_channel

AMOUNT_MSAT = 50_000_000
TEMPORARY_CHANNEL_FAILURE = struct.pack(">H", 0x1007)


def list_failures(cluster, incoming, outgoing):
    """Yields the cause, the expected message and the received one of each refusal, without its `channel_update`."""
    height = cluster.get_height()

    def forward(channel=outgoing, amount_msat=AMOUNT_MSAT, distance=200, gap=40):
        addition = build_addition(AMOUNT_MSAT, height + distance + gap)
        incoming.add_forward(addition, channel, amount_msat, height + distance)
        incoming.commit_updates()
        hop_index, message = incoming.receive_failure()
        failure, update = split_failure(message, cluster.node_id)
        assert hop_index == 0 and (not update or update.short_channel_id == channel.node_alias)
        return failure

    yield "unknown channel", struct.pack(">H", 0x400A), forward(WireChannel(cluster))
    yield "amount 0", struct.pack(">HQ", 0x100B, 0), forward(amount_msat=0)
    yield "negative fee", struct.pack(">HQ", 0x100C, AMOUNT_MSAT), forward(amount_msat=AMOUNT_MSAT + 1)
    yield "small gap", struct.pack(">HI", 0x100D, height + 200), forward(gap=39)
    yield "near expiry", struct.pack(">H", 0x100E), forward(distance=15)
    yield "far expiry", struct.pack(">H", 21), forward(distance=5000)
    exhausted = open_ready_channel(cluster, 20_000_000)
    yield "no balance", TEMPORARY_CHANNEL_FAILURE, forward(exhausted)
    yield "channel reserve", TEMPORARY_CHANNEL_FAILURE, forward(exhausted, 19_000_000)
    outgoing.socket.close()
    assert poll_until(lambda: not get_summary(outgoing)["is_usable"], 30)
    # The first waits for the peer in the outgoing channel, and the second is refused at once.
    yield "disconnected peer", TEMPORARY_CHANNEL_FAILURE, forward()
    yield "offline peer", TEMPORARY_CHANNEL_FAILURE, forward()
    cluster.run_command("channel", "close", "--force", outgoing.channel_id.hex(), "--dir", cluster.node_directory)
    yield "closed channel", struct.pack(">H", 0x4008), forward()


def check_failure_codes(cluster, is_control):
    fund_wallet(cluster)
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, AMOUNT_MSAT, cluster.get_height() + 200)
    fail_with_message(outgoing, outgoing.receive_update(UPDATE_ADD), b"\x20\x02")
    failures = [("next peer", b"\x20\x02", incoming.receive_failure()[1])]
    failures += [] if is_control else list_failures(cluster, incoming, outgoing)
    mismatches = [
        f"{cause}: expected {expected.hex()}, got {got.hex()}" for cause, expected, got in failures if got != expected
    ]
    return "; ".join(mismatches) or None


run_scenario(check_failure_codes)
