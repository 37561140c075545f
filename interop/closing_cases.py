"""`shutdown` and the mutual close on the reference node."""

from concurrent.futures import ThreadPoolExecutor

from checks import require_true
from cluster import Cluster, mine_until
from node_actions import suspend_confirmations
from peer import PEER
from registry import register_node_case
from wire_channel import CLOSING_COMPLETE, ERROR, SHUTDOWN, UPDATE_FAIL, WARNING, WireChannel, prefix_u16_length
from wire_setup import get_summary, open_ready_channel, open_wire_channel


@register_node_case
def close_before_peer_ready(cluster: Cluster) -> None:
    """The peer sends shutdown before the funding has confirmed, and never sends channel_ready."""
    channel = WireChannel(cluster)
    channel.request_channel(400_000_000)
    channel.fund_channel()
    channel.send_shutdown()
    channel.receive_ready()
    channel.propose_close(500)


@register_node_case
def repeat_shutdown_after_disk_loss(cluster: Cluster) -> None:
    """BOLT 2: a node that has sent shutdown sends it again on each connection, before the peer does."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_update(cluster.build_peer_update())
    channel.send_shutdown()
    channel.expect_message(SHUTDOWN)
    channel.peer.parties[PEER].updates.pop()
    cluster.restart_node_without_data()
    channel.reestablish_channel()
    channel.expect_message(SHUTDOWN)
    channel.send_shutdown()
    channel.propose_close(500)


@register_node_case
def fail_htlc_that_crosses_shutdown(cluster: Cluster) -> None:
    """BOLT 2: an HTLC that the peer adds after our shutdown is not forwarded. The node then proposes the close."""
    incoming, outgoing = open_ready_channel(cluster, 400_000_000), open_ready_channel(cluster, 400_000_000)
    with ThreadPoolExecutor() as executor:
        arguments = ("channel", "close", "--dir", cluster.node_directory, incoming.channel_id.hex())
        closing = executor.submit(cluster.run_command, *arguments)
        incoming.expect_message(SHUTDOWN)
        incoming.send_forward(outgoing, 5_000_000)
        incoming.send_shutdown()
        incoming.receive_update(UPDATE_FAIL)
        txid = incoming.accept_close()[::-1].hex()
        require_true(txid in closing.result(), f"channel close did not print {txid}")


@register_node_case
def replace_closing_fee(cluster: Cluster) -> None:
    """The closer raises its fee twice, each time with the node's next closee nonce."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_shutdown()
    for fee_sat in (500, 1_000, 2_000):
        channel.propose_close(fee_sat)


@register_node_case
def propose_close_after_unrelayable_one(cluster: Cluster) -> None:
    """The peer's closing transaction pays no fee, so the node proposes its own."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_shutdown()
    channel.obtain_closing(0)
    channel.accept_close()
    mine_until(cluster, channel.is_funding_spent, "the mutual close", 1)


@register_node_case
def refuse_closing_sig_with_other_terms(cluster: Cluster) -> None:
    """BOLT 2: closing_sig repeats the terms of closing_complete."""
    channel = open_wire_channel(cluster, 400_000_000)
    channel.send_shutdown()
    channel.accept_close(fee_offset_sat=1)
    channel.expect_message(WARNING)


@register_node_case
def keep_mutual_close_after_error(cluster: Cluster) -> None:
    """BOLT 5: an error after a mutual close does not replace it. One before it closes the channel by force."""
    closed, unclosed = open_wire_channel(cluster, 400_000_000), open_wire_channel(cluster, 400_000_000)
    # The mutual close pays this estimate, so the node keeps it.
    suspend_confirmations(cluster, 1)
    closed.send_shutdown()
    txid = closed.obtain_closing(200)[::-1].hex()
    unclosed.send_shutdown()
    unclosed.expect_message(CLOSING_COMPLETE)
    closed.send_message(ERROR, closed.channel_id, prefix_u16_length(b"unknown channel"))
    closed.check_connection()
    unclosed.send_message(ERROR, unclosed.channel_id, prefix_u16_length(b"unknown channel"))
    unclosed.expect_message(ERROR)
    unclosed.check_connection()
    close_reason = get_summary(closed)["close_reason"]
    require_true(close_reason is None, f"the closed channel has failed: {close_reason}")
    cluster.call_ledger("simsetbehavior", {})
    mine_until(cluster, unclosed.is_funding_spent, "the force close", 1)
    require_true(cluster.call_ledger("simgettransaction", txid)["height"], "the mutual close has not confirmed")
