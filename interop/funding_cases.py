"""Funding transactions that are late, evicted, reorganized or used twice."""

import signal

from checks import TIMEOUT_S, CheckError, require_true, wait_until
from cluster import Cluster, mine_until
from node_actions import (
    PUSH_MSAT,
    expect_pending_close,
    get_funding_spend,
    get_wallet_script,
    start_command,
    suspend_confirmations,
)
from peer import NODE, PEER
from registry import register_node_case
from wire_channel import (
    UPDATE_ADD,
    UPDATE_FAIL,
    WireChannel,
    prefix_u16_length,
)
from wire_htlcs import (
    expect_removal,
    get_removal,
    process_messages,
    process_until,
    process_until_idle,
    request_forward,
    send_fulfillment,
)
from wire_setup import (
    get_summary,
    open_ready_channel,
    require_open,
    start_opening,
)


def open_unconfirmed_channel(cluster: Cluster) -> WireChannel:
    """Has the node fund a channel whose funding transaction stays in the mempool."""
    suspend_confirmations(cluster)
    channel = WireChannel(cluster)
    with start_opening(channel, 1_000_000) as opening:
        channel.accept_channel()
        opening.result()
    return channel


def expect_closed_after_eviction(channel: WireChannel) -> None:
    """Evicts the funding transaction of a closing channel, which must then be funded again and be swept."""
    cluster, funding_txid = channel.cluster, channel.peer.funding_txid[::-1].hex()
    wait_until(lambda: get_summary(channel)["phase"] != "opening", "the start of the close")
    if cluster.uses_anchors:
        wait_until(lambda: get_funding_spend(channel), "the broadcast of the commitment")
    cluster.call_ledger("simevict", funding_txid)
    cluster.call_ledger("simsetbehavior", {})
    mine_until(cluster, lambda: get_summary(channel)["phase"] == "closed", "phase closed", 20)
    require_true(get_funding_spend(channel), "expected a confirmed commitment, got an abandoned channel")


@register_node_case
def finish_force_close_of_evicted_funding(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair-mobile/issues/19

    The operator force closes a channel whose funding transaction is unconfirmed and is then evicted.
    """
    channel = open_unconfirmed_channel(cluster)
    with start_command(cluster, "channel", "close", "--force", "--timeout-s", 10, channel.channel_id.hex()) as closing:
        closing.wait(TIMEOUT_S)
    expect_closed_after_eviction(channel)


@register_node_case
def finish_force_close_of_evicted_funding_after_crash(cluster: Cluster) -> None:
    channel = open_unconfirmed_channel(cluster)
    if cluster.uses_anchors:
        cluster.run_command("channel", "close", "--force", "--dir", cluster.node_directory, channel.channel_id.hex())
    else:
        # A version 3 commitment cannot spend an unconfirmed funding transaction of version 2.
        expect_pending_close(channel, "--force")
    cluster.restart_node()
    expect_closed_after_eviction(channel)


@register_node_case
def resume_after_funding_reorganization(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/pull/1461

    The funding of a ready channel leaves the chain and confirms again. The node forwards nothing from that
    channel meanwhile, does not close it, and uses it afterwards.
    """
    outgoing, fork_height = open_ready_channel(cluster, PUSH_MSAT), cluster.get_height() + 1
    incoming = open_ready_channel(cluster)
    funding_txid = incoming.peer.funding_txid[::-1].hex()
    funding = cluster.call_ledger("getrawtransaction", funding_txid)
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", fork_height))
    cluster.call_ledger("simevict", funding_txid)
    cluster.mine_and_wait(6)
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)

    def has_reacted() -> object:
        process_messages(incoming, 0.05)
        return get_removal(incoming, 0) or outgoing.peer.parties[NODE].updates

    process_until(outgoing, has_reacted, "an offer, or the removal of the unfunded HTLC")
    process_until_idle(outgoing)
    offers = [update["add"] for update in outgoing.peer.parties[NODE].updates]
    require_true(all(offer["amount_msat"] != 5_000_000 for offer in offers), "an unfunded HTLC was forwarded")
    # The node may offer a probe to get a replaced commitment revoked.
    for htlc_id in range(len(offers)):
        outgoing.send_message(UPDATE_FAIL, outgoing.channel_id, htlc_id.to_bytes(8), prefix_u16_length(b"\x40\x0f"))
        outgoing.peer.parties[PEER].updates.append({"fail": htlc_id})
        outgoing.commit_updates()
    expect_removal(incoming, 0, "fail")
    cluster.call_ledger("simminetransactions", [funding])
    cluster.mine_and_wait(3)
    process_until_idle(incoming)
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    outgoing.receive_update(UPDATE_ADD)
    send_fulfillment(outgoing, len(offers))
    expect_removal(incoming, 1, "fulfill")


@register_node_case
def rebroadcast_reorganized_funding(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/4292

    The node's funding transaction has one confirmation. While the node is down, it leaves the chain and the mempool.
    """
    channel = open_unconfirmed_channel(cluster)
    funding_txid, fork_height = channel.peer.funding_txid[::-1].hex(), cluster.get_height() + 1
    cluster.call_ledger("simminetransactions", [cluster.call_ledger("getrawtransaction", funding_txid)])
    cluster.wait_for_node_height()
    cluster.stop_last_process(signal.SIGKILL)
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", fork_height))
    cluster.call_ledger("simevict", funding_txid)
    cluster.call_ledger("simsetbehavior", {})
    cluster.start_node()
    mine_until(cluster, lambda: not channel.is_funding_spent(), "a second confirmation of the funding transaction", 1)


@register_node_case
def sweep_channel_funded_after_timeout(cluster: Cluster) -> None:
    """https://github.com/Blockstream/greenlight/issues/592

    The fundee has given up on a channel after 2,016 blocks. The funding then confirms, and the peer closes.
    """
    channel, wallet_script = WireChannel(cluster), get_wallet_script(cluster).hex()
    channel.request_channel(PUSH_MSAT)
    txid, index = cluster.fund_script(channel.peer.funding_key.script, channel.peer.funding_sat)
    funding = cluster.call_ledger("getrawtransaction", txid[::-1].hex())
    cluster.call_ledger("simevict", txid[::-1].hex())
    channel.create_funding(txid, index)
    cluster.mine_and_wait(2_020)
    wait_until(lambda: get_summary(channel)["phase"] == "closed", "the funding timeout")
    cluster.call_ledger("simminetransactions", [funding, channel.peer.signed_commitments[0].hex()])
    mine_until(cluster, lambda: cluster.call_ledger("simgetbalance", wallet_script) > 399_000, "the sweep", 1)


@register_node_case
def refuse_duplicate_funding_outpoint(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/9274

    funding_created names the outpoint of an existing channel. It is refused, and that channel is unaffected.
    """
    existing, duplicate = open_ready_channel(cluster), WireChannel(cluster)
    duplicate.request_channel()
    try:
        duplicate.create_funding(existing.peer.funding_txid, existing.peer.funding_index)
    except CheckError as error:
        require_true("the node sent error" in str(error), str(error))
    else:
        raise CheckError("expected error, got funding_signed for the outpoint of another channel")
    cluster.restart_node()
    existing.reestablish_channel()
    existing.send_update(cluster.build_peer_update())
    existing.commit_updates()
    require_open(existing)
