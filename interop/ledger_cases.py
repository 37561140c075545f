"""Failures of the reference node's connection to the ledger."""

import time

from checks import TIMEOUT_S, require_true, wait_until
from cluster import Cluster
from ledger_proxy import run_ledger_proxy
from node_actions import PUSH_MSAT
from registry import register_node_case
from wire_channel import (
    UPDATE_ADD,
    WireChannel,
)
from wire_htlcs import expect_removal, request_forward, send_fulfillment
from wire_setup import (
    get_summary,
    open_ready_channel,
)


@register_node_case
def reread_changed_cookie(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/2984

    bitcoind deletes its cookie file when it stops, and writes another when it starts.
    """
    with run_ledger_proxy(cluster) as proxy:
        channel = WireChannel(cluster)
        channel.request_channel()
        channel.fund_channel()
        old_cookie, log_file = proxy.cookie_file.read_text(), cluster.directory / "node.log"
        proxy.cookie_file.unlink()
        wait_until(lambda: "cannot read cookie_file" in log_file.read_text(), "a read of the deleted cookie file")
        # The node makes no call without the file. This stands for a call that read it before the deletion.
        proxy.authorization = "none"
        proxy.cookie_file.write_text(old_cookie)
        cluster.call_ledger("simmine", 1)
        require_true(proxy.has_refused.wait(TIMEOUT_S), "no call with the old cookie")
        proxy.renew_cookie()
        channel.receive_ready()


@register_node_case
def replace_half_open_ledger_connections(cluster: Cluster) -> None:
    """https://github.com/tendermint/tmkms/issues/352

    Every established connection to the ledger stops answering without being closed. New connections work.
    """
    with run_ledger_proxy(cluster) as proxy:
        channel = WireChannel(cluster)
        channel.request_channel()
        channel.fund_channel()
        proxy.stall_time_s = time.monotonic()
        channel.socket.settimeout(180)
        channel.receive_ready()
        duration_s = time.monotonic() - proxy.stall_time_s
        require_true(duration_s < 180, f"expected channel_ready within 180 s, got it after {duration_s:.0f} s")


@register_node_case
def start_while_ledger_is_behind(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/6924

    The node starts while bitcoind is warming up. bitcoind then reports a tip 13 blocks below the earlier one.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    cluster.mine_and_wait(20)
    cluster.stop_last_process()
    methods = ("getblockchaininfo", "waitforblockheight", "getblock", "gettxout", "estimatesmartfee", "scantxoutset")
    block_hash = cluster.call_ledger("getblockhash", cluster.get_height() - 12)
    cluster.call_ledger("simsetbehavior", {"errors": dict.fromkeys(methods, {"code": -28, "message": "warming up"})})
    cluster.call_ledger("invalidateblock", block_hash)
    cluster.spawn_node()
    wait_until(lambda: "warming up" in (cluster.directory / "node.log").read_text(), "a failed call of the node")
    cluster.call_ledger("simsetbehavior", {})
    cluster.wait_for_voters()
    cluster.wait_until_node_is_ready()
    for channel in (incoming, outgoing):
        channel.reestablish_channel()
    wait_until(lambda: get_summary(outgoing)["is_usable"], "a usable channel")
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    outgoing.receive_update(UPDATE_ADD)
    send_fulfillment(outgoing, 0)
    expect_removal(incoming, 0, "fulfill")
