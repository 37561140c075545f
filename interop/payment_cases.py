"""Payments that the reference node sends."""

import os
import select
import time

from checks import require_true, wait_until
from cluster import Cluster
from node_actions import PUSH_MSAT, allow_payments, start_command
from peer import NODE
from registry import register_node_case
from wire_channel import (
    UPDATE_ADD,
    WireChannel,
)
from wire_setup import (
    get_summary,
)


class SharedChannel(WireChannel):
    """One of several channels on the connection of one peer."""

    def __init__(self, connection: WireChannel, queued_frames: list[bytes]) -> None:
        """`queued_frames` has the frames that one channel has read for another, and is the same list for all."""
        self.__dict__.update(connection.__dict__)
        self.channel_id, self.queued_frames = os.urandom(32), queued_frames

    def is_own_frame(self, frame: bytes) -> bool:
        return int.from_bytes(frame[:2]) < 32 or frame[2:34] == self.channel_id

    def has_frame(self) -> bool:
        while select.select([self.socket], [], [], 0.02)[0]:
            self.queued_frames.append(super().read_frame())
        return any(map(self.is_own_frame, self.queued_frames))

    def read_frame(self) -> bytes:
        while not (frame := next(filter(self.is_own_frame, self.queued_frames), None)):
            self.queued_frames.append(super().read_frame())
        self.queued_frames.remove(frame)
        return frame


def open_shared_channels(cluster: Cluster, **config: int) -> list[SharedChannel]:
    """Opens two channels of one peer, each with PUSH_MSAT for the node and with the peer's `config`."""
    connection, queued_frames = WireChannel(cluster), list[bytes]()
    channels = [SharedChannel(connection, queued_frames) for _ in range(2)]
    for channel in channels:
        channel.request_channel(PUSH_MSAT, **config)
        channel.fund_channel()
        channel.receive_ready()
        channel.send_ready()
    wait_until(lambda: all(get_summary(channel)["is_usable"] for channel in channels), "two usable channels")
    return channels


def receive_payment(channels: list[SharedChannel], amount_msat: int) -> None:
    """Runs `pay`, and requires parts that total `amount_msat`. The peer commits them and leaves them pending."""
    payment_hash, received_msat = os.urandom(32), 0
    terms = ("--peer-id", channels[0].node_id.hex(), "--payment-hash", payment_hash.hex(), "--amount-msat", amount_msat)
    with start_command(channels[0].cluster, "pay", *terms) as process:
        deadline_s = time.monotonic() + 30
        while received_msat < amount_msat and process.poll() is None and time.monotonic() < deadline_s:
            for channel in filter(SharedChannel.has_frame, channels):
                channel.receive_update(UPDATE_ADD)
            htlcs = [update["add"] for channel in channels for update in channel.peer.parties[NODE].updates]
            received_msat = sum(htlc["amount_msat"] for htlc in htlcs if htlc["payment_hash"] == payment_hash)
        result = "is still running" if process.poll() is None else f"printed {process.communicate()[0]}"
    message = f"expected parts of {amount_msat} msat in total, got {received_msat} msat; pay {result}"
    require_true(received_msat == amount_msat, message)


@register_node_case
def split_payment_within_in_flight_limit(cluster: Cluster) -> None:
    """https://github.com/spesmilo/electrum/issues/8533

    Two channels allow 100,000 sat in flight each. With 120,000 sat pending, a payment of 70,000 sat still fits.
    """
    allow_payments(cluster)
    channels = open_shared_channels(cluster, max_htlc_value_in_flight_msat=100_000_000)
    for amount_msat in (60_000_000, 60_000_000, 70_000_000):
        receive_payment(channels, amount_msat)


@register_node_case
def split_payment_above_htlc_minimum(cluster: Cluster) -> None:
    """100,100 sat need two channels, and a remainder of 100 sat would be below htlc_minimum_msat."""
    allow_payments(cluster)
    channels = open_shared_channels(cluster, max_htlc_value_in_flight_msat=100_000_000, htlc_minimum_msat=1_000_000)
    receive_payment(channels, 100_100_000)
