"""Prints the time that the node takes to receive a payment of 1 part and of 16 parts.

Usage: python interop/time_receipts.py BINARY_DIRECTORY [--payment-count N] [--part-sat AMOUNT]

A part of 6,000 sat or more needs a budget. Each part has its own channel. The time runs from the peer's last
`revoke_and_ack`, which completes the payment, to the last `update_fulfill_htlc`. Both ends are observed on the wire, so
the binaries may be those of an earlier version.
"""

import argparse
import select
import shutil
import statistics
import time
from pathlib import Path

from checks import TIMEOUT_S, require_true
from cluster import run_cluster
from node_actions import create_invoice
from wire_channel import COMMITMENT_SIGNED, UPDATE_FULFILL, WireChannel
from wire_htlcs import process_until_idle, send_part
from wire_setup import open_ready_channel

PART_COUNTS = (1, 16)
EXPIRY_BLOCKS, CHANNEL_SAT = 200, 1_000_000


def measure_payment_s(channels: list[WireChannel], part_msat: int) -> float:
    cluster = channels[0].cluster
    payment_hash, expiry = create_invoice(cluster, part_msat * len(channels)), cluster.get_height() + EXPIRY_BLOCKS
    for channel in channels:
        send_part(channel, payment_hash, part_msat, expiry)
        channel.send_commitment()
        channel.expect_message(COMMITMENT_SIGNED)
    for channel in channels[:-1]:
        channel.send_revocation()
        process_until_idle(channel)
    channels[-1].send_revocation()
    start_s = time.perf_counter()
    # The peer's checks of signatures are slow, so no message is processed before all have arrived.
    for channel in channels:
        require_true(select.select([channel.socket], [], [], TIMEOUT_S)[0], "no answer to a complete payment")
    duration_s = time.perf_counter() - start_s
    for channel in channels:
        message_type, body = channel.receive_message()
        require_true(message_type == UPDATE_FULFILL, f"expected update_fulfill_htlc, got type {message_type}")
        channel.apply_message(message_type, body)
        process_until_idle(channel)
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("--payment-count", type=int, default=15)
    parser.add_argument("--part-sat", type=int, default=5_000)
    arguments = parser.parse_args()
    # The first channel carries a part of every payment, and must keep its reserve.
    payment_count = arguments.payment_count + 1
    max_part_sat = CHANNEL_SAT * 9 // 10 // (len(PART_COUNTS) * payment_count)
    if not 1 <= arguments.part_sat <= max_part_sat:
        parser.error(f"expected --part-sat from 1 to {max_part_sat} for this --payment-count")
    with run_cluster(binary_directory=arguments.binary_directory) as cluster:
        cluster.start_node()
        channels = [open_ready_channel(cluster) for _ in range(max(PART_COUNTS))]
        cluster.wait_for_node_height()
        for part_count in PART_COUNTS:
            # The first payment warms up the channels.
            durations_ms = [
                measure_payment_s(channels[:part_count], arguments.part_sat * 1000) * 1000 for _ in range(payment_count)
            ]
            samples_ms = durations_ms[1:]
            print(
                f"{part_count} parts: median {statistics.median(samples_ms):.1f} ms, "
                f"min {min(samples_ms):.1f} ms, max {max(samples_ms):.1f} ms, first {durations_ms[0]:.1f} ms"
            )
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
