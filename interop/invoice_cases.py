"""Payments that the reference node receives."""

import signal
import struct
import time

from checks import require_never, require_true, wait_until
from cluster import Cluster
from node_actions import create_invoice, get_funding_spend
from registry import register_node_case
from wire_channel import (
    UPDATE_FAIL,
    UPDATE_FULFILL,
    WireChannel,
)
from wire_htlcs import expect_removal, get_removal, process_messages, process_until, process_until_idle, send_part
from wire_setup import (
    get_summary,
    open_ready_channel,
    require_open,
)


def commit_part(channel: WireChannel, payment_hash: bytes, amount_msat: int, expiry_blocks: int = 200) -> None:
    send_part(channel, payment_hash, amount_msat, channel.cluster.get_height() + expiry_blocks)
    channel.commit_updates()


def crash_after_receipt(cluster: Cluster, downtime_blocks: int) -> WireChannel:
    """Restarts the node with a receipt for two unfulfilled parts, and returns the channel of the second.

    The first expires in 25 blocks. The receipt is in the file of format 3, which the node migrates.
    """
    channels = [open_ready_channel(cluster), open_ready_channel(cluster)]
    payment_hash, receipts = create_invoice(cluster, 300_000_000), b""
    for index, (amount_msat, expiry_blocks) in enumerate([(298_000_000, 25), (1_000_000, 200)]):
        commit_part(channels[index], payment_hash, amount_msat, expiry_blocks)
        process_until_idle(channels[index])
        receipts += payment_hash + struct.pack("<IQBB", get_summary(channels[index])["slot"], 0, index, 2)
    cluster.stop_last_process(signal.SIGKILL)
    (cluster.node_directory / "data" / "receipts-v1").write_bytes(receipts)
    cluster.mine_blocks(downtime_blocks)
    cluster.start_node()
    channels[1].reestablish_channel()
    return channels[1]


@register_node_case
def keep_channel_after_repeated_payment(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/4506

    A second HTLC for a paid invoice expires in 15 blocks. The node fails it, and a block arrives before the peer's
    revoke_and_ack. BOLT 2's fulfillment deadline closes a channel only for an HTLC that the node has fulfilled.
    """
    channel, payment_hash = open_ready_channel(cluster), create_invoice(cluster, 50_000_000)
    send_part(channel, payment_hash, 50_000_000, cluster.get_height() + 200)
    channel.commit_updates()
    channel.receive_update(UPDATE_FULFILL)
    send_part(channel, payment_hash, 50_000_000, cluster.get_height() + 15)
    channel.commit_updates()
    channel.expect_message(UPDATE_FAIL)
    cluster.mine_and_wait(1)
    require_never(lambda: get_summary(channel)["close_reason"], "a force close", 2)
    process_until(channel, lambda: get_summary(channel)["pending_htlc_count"] == 0, "the removal of the HTLC")
    require_open(channel)


@register_node_case
def fail_expired_payment_part(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/pull/587

    The first part of a payment expires while it waits for the second. The payer can take it back on the ledger,
    so it must not count toward the invoice.
    """
    first, second = open_ready_channel(cluster), open_ready_channel(cluster)
    payment_hash = create_invoice(cluster, 300_000_000)
    send_part(first, payment_hash, 299_000_000, cluster.get_height() + 25)
    first.commit_updates()
    process_until_idle(first)
    process_messages(first, 2)
    require_true(not get_removal(first, 0), "the first part was removed before its deadline")
    cluster.mine_and_wait(26)
    expect_removal(first, 0, "fail")
    send_part(second, payment_hash, 1_000_000, cluster.get_height() + 200)
    second.commit_updates()
    process_messages(second, 5)
    message = "expected no preimage for 1,000 of 300,000 sat and an expired part, got update_fulfill_htlc"
    require_true(get_removal(second, 0) != "fulfill", message)


@register_node_case
def time_out_incomplete_payment(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/issues/1050

    BOLT 4: a part whose rest never arrives is failed, no sooner than after 60 s. The invoice can still be paid.
    """
    channel, payment_hash = open_ready_channel(cluster), create_invoice(cluster, 10_000_000)
    start_time_s = time.monotonic()
    send_part(channel, payment_hash, 6_000_000, cluster.get_height() + 200)
    channel.commit_updates()
    expect_removal(channel, 0, "fail", 120)
    duration_s = time.monotonic() - start_time_s
    require_true(duration_s >= 60, f"expected a timeout of at least 60 s, got {duration_s:.0f} s")
    process_until(channel, lambda: get_summary(channel)["pending_htlc_count"] == 0, "the removal of the part")
    process_until_idle(channel)
    send_part(channel, payment_hash, 10_000_000, cluster.get_height() + 200)
    channel.commit_updates()
    expect_removal(channel, 1, "fulfill")


@register_node_case
def ignore_payment_part_on_closed_channel(cluster: Cluster) -> None:
    """A dust part has no output, so it is lost when its channel closes."""
    first, second = open_ready_channel(cluster), open_ready_channel(cluster)
    payment_hash = create_invoice(cluster, 300_000)
    commit_part(first, payment_hash, 299_000)
    process_until_idle(first)
    cluster.run_command("channel", "close", "--force", first.channel_id.hex(), "--dir", cluster.node_directory)
    wait_until(lambda: get_funding_spend(first), "the commitment")
    cluster.mine_and_wait(1)
    commit_part(second, payment_hash, 1_000)
    process_messages(second, 2)
    require_true(not get_removal(second, 0), "expected the part of 1 of 300 sat to wait for the rest")
    commit_part(second, payment_hash, 299_000)
    expect_removal(second, 0, "fulfill")


@register_node_case
def settle_stored_receipt(cluster: Cluster) -> None:
    """Control for fail_stored_receipt_with_expired_part."""
    expect_removal(crash_after_receipt(cluster, 1), 0, "fulfill")


@register_node_case
def fail_stored_receipt_with_expired_part(cluster: Cluster) -> None:
    """The preimage has not left the node, and one part expires while the node is down."""
    expect_removal(crash_after_receipt(cluster, 26), 0, "fail")


@register_node_case
def refuse_overpayment(cluster: Cluster) -> None:
    """BOLT 4: more than twice the amount fails with incorrect_or_unknown_payment_details."""
    channel, payment_hash = open_ready_channel(cluster), create_invoice(cluster, 10_000_000)
    commit_part(channel, payment_hash, 20_000_001)
    reason = channel.receive_failure()[1]
    require_true(reason.startswith(struct.pack(">HQ", 0x400F, 20_000_001)), f"unexpected reason {reason.hex()}")
    commit_part(channel, payment_hash, 20_000_000)
    expect_removal(channel, 1, "fulfill")


@register_node_case
def refuse_part_near_its_expiry(cluster: Cluster) -> None:
    """BOLT 4: an expiry that is too soon fails with incorrect_or_unknown_payment_details, and the node's height."""
    channel, payment_hash = open_ready_channel(cluster), create_invoice(cluster, 10_000_000)
    cluster.wait_for_node_height()
    commit_part(channel, payment_hash, 10_000_000, 19)
    reason, expected = channel.receive_failure()[1], (0x400F, 10_000_000, cluster.get_height())
    require_true(reason.startswith(struct.pack(">HQI", *expected)), f"unexpected reason {reason.hex()}")
    commit_part(channel, payment_hash, 10_000_000, 20)
    expect_removal(channel, 1, "fulfill")
