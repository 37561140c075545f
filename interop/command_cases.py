"""The reference node's commands report only what has happened, and a pending request survives a crash."""

import os
import signal

from checks import TIMEOUT_S, require_true, wait_until
from cluster import Cluster, mine_until
from node_actions import (
    PENDING_STATUS,
    PUSH_MSAT,
    expect_pending_close,
    get_wallet_script,
    start_command,
    suspend_confirmations,
)
from registry import register_node_case
from wire_channel import FUNDING_SIGNED, SHUTDOWN, WireChannel
from wire_setup import get_summary, open_ready_channel


def open_refused_channel(cluster: Cluster) -> WireChannel:
    """Lowers max_funding_fee_sat during `channel open`, which must then name the rule."""
    channel = WireChannel(cluster)
    cluster.fund_script(get_wallet_script(cluster), 2_000_000)
    cluster.mine_and_wait(1)
    arguments = ("channel", "open", "--peer-id", channel.node_id.hex(), "--amount-sat", 1_000_000)
    with start_command(cluster, *arguments) as opening:
        channel.receive_funding(3, {})
        cluster.amend_limits("max_funding_fee_sat=1")
        channel.send_message(FUNDING_SIGNED, channel.channel_id, channel.encode_signatures(False))
        output = opening.communicate(timeout=TIMEOUT_S)[0]
    is_pending = opening.returncode == PENDING_STATUS and "rule funding" in output
    require_true(is_pending, f"expected a pending opening that names rule funding, got: {output}")
    return channel


@register_node_case
def report_refused_funding(cluster: Cluster) -> None:
    channel = open_refused_channel(cluster)
    cluster.amend_limits("max_funding_fee_sat=50000")
    mine_until(cluster, lambda: not channel.is_funding_spent(), "the funding under the restored limit", 1)


@register_node_case
def cancel_refused_funding(cluster: Cluster) -> None:
    """A force close drops a funding transaction that was never broadcast, also across a restart."""
    channel = open_refused_channel(cluster)
    expect_pending_close(channel, "--force")
    cluster.amend_limits("max_funding_fee_sat=50000")
    cluster.restart_node()
    cluster.mine_and_wait(2_016)
    wait_until(lambda: get_summary(channel)["phase"] == "closed", "the funding timeout")
    balance_sat = cluster.call_ledger("simgetbalance", get_wallet_script(cluster).hex())
    require_true(balance_sat == 2_000_000, f"expected the deposit of 2000000 sat, got {balance_sat} sat")


@register_node_case
def report_rejected_commitment(cluster: Cluster) -> None:
    """The mempool rejects the commitment, and the limits allow no anchor spend."""
    channel = open_ready_channel(cluster, PUSH_MSAT)
    cluster.amend_limits("max_bump_feerate_per_kw=253")
    cluster.restart_node()
    cluster.wait_for_node_height()
    cluster.call_ledger("simsetminfeerate", 5_000)
    expect_pending_close(channel, "--force")
    cluster.call_ledger("simsetminfeerate", 250)
    mine_until(cluster, channel.is_funding_spent, "the force close", 1)


@register_node_case
def report_commitment_that_replaces_nothing(cluster: Cluster) -> None:
    """Our balance of 2,000 sat cannot pay for the replacement of a mutual close that pays 3,000 sat."""
    channel = open_ready_channel(cluster, 2_000_000)
    suspend_confirmations(cluster, 100)
    channel.send_shutdown()
    channel.propose_close(3_000)
    expect_pending_close(channel, "--force")


@register_node_case
def continue_force_close_after_crash(cluster: Cluster) -> None:
    """No voter has heard of the force close when the node is killed."""
    channel = open_ready_channel(cluster, PUSH_MSAT)
    try:
        for pid in cluster.voter_pids:
            os.kill(pid, signal.SIGSTOP)
        expect_pending_close(channel, "--force", "--timeout-s", 1)
        wait_until(lambda: get_summary(channel)["phase"] == "closing", "phase closing")
        cluster.stop_last_process(signal.SIGKILL)
    finally:
        for pid in cluster.voter_pids:
            os.kill(pid, signal.SIGCONT)
    cluster.start_node()
    mine_until(cluster, channel.is_funding_spent, "the force close", 1)


@register_node_case
def continue_mutual_close_after_crash(cluster: Cluster) -> None:
    """The peer is offline from before the request until after the restart."""
    channel = open_ready_channel(cluster, PUSH_MSAT)
    channel.socket.close()
    wait_until(lambda: not get_summary(channel)["is_usable"], "the disconnection")
    expect_pending_close(channel, "--timeout-s", 1)
    wait_until(lambda: get_summary(channel)["phase"] == "shutting_down", "phase shutting_down")
    cluster.restart_node()
    channel.reestablish_channel()
    channel.expect_message(SHUTDOWN)
    channel.send_shutdown()
    channel.accept_close()
    mine_until(cluster, channel.is_funding_spent, "the mutual close", 1)
