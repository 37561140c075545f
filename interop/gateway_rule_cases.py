"""The gateway applies the reference node's rules on offers and closes."""

from checks import Fields, require_true
from cluster import Cluster, mine_until
from gateway_channel import GatewayChannel, build_offer, expect_status, get_wallet_balance
from peer import FEE_UPDATE, NODE, PEER, build_addition
from registry import register_gateway_case, require_anchors
from taproot import Nonce


def expect_refused_updates(channel: GatewayChannel, *updates: Fields, ticket: int | None = None) -> None:
    with expect_status("FAILED_PRECONDITION", ticket=ticket):
        number, nonce = len(channel.peer.parties[PEER].commitments), Nonce().encode_public()
        channel.call_slot(
            "SignCounterpartyCommitment", commitment_number=number, updates=updates, counterparty_nonce=nonce
        )


def allow_offers(cluster: Cluster) -> None:
    cluster.amend_limits("daily_spending_limit_sat=2000000")


@require_anchors
@register_gateway_case
def refuse_offer_below_funder_reserve(cluster: Cluster) -> None:
    """As keep_reserve_of_funding_peer. The funder can pay for one HTLC output, and not for two."""
    allow_offers(cluster)
    channel = GatewayChannel(cluster, push_msat=(1_000_000 - 10_000 - 660 - 968 - 172 - 171) * 1000)
    first = build_offer(cluster, 5_000_000)
    expect_refused_updates(channel, first, build_offer(cluster, 5_000_000, 1), ticket=1)
    channel.commit_updates(NODE, first, build_offer(cluster, 300_000, 1))


@require_anchors
@register_gateway_case
def refuse_offer_of_fee_spike_buffer(cluster: Cluster) -> None:
    """As keep_fee_spike_buffer."""
    allow_offers(cluster)
    channel, spendable_sat = GatewayChannel(cluster, NODE, 500_000), 500_000 - 10_000 - 660 - (968 + 172) * 2
    expect_refused_updates(channel, build_offer(cluster, (spendable_sat + 1) * 1000), ticket=0)
    channel.commit_updates(NODE, build_offer(cluster, spendable_sat * 1000))


@require_anchors
@register_gateway_case
def refuse_updates_after_shutdown(cluster: Cluster) -> None:
    """BOLT 2: no HTLC follows our shutdown, and no update at all once the last HTLC is removed."""
    allow_offers(cluster)
    channel, offer = GatewayChannel(cluster, NODE), build_offer(cluster, 5_000_000)
    number = channel.send_commitment(offer)
    channel.call_slot("CreateClosingNonce")
    channel.obtain_signatures(number, [offer])
    channel.finish_exchange()
    expect_refused_updates(channel, build_offer(cluster, 5_000_000, 1), ticket=1)
    channel.commit_updates(NODE, FEE_UPDATE)
    channel.commit_updates(PEER, {"fail": 0})
    expect_refused_updates(channel, {"feerate_per_kw": 3_000})


@register_gateway_case
def refuse_shutdown_before_replaced_revocation(cluster: Cluster) -> None:
    allow_offers(cluster)
    channel = GatewayChannel(cluster, NODE)
    number, nonce = channel.send_commitment(build_offer(cluster, 5_000_000)), Nonce().encode_public()
    channel.call_slot(
        "SignCounterpartyCommitment", commitment_number=number, dropped_tickets=[0], counterparty_nonce=nonce
    )
    with expect_status("FAILED_PRECONDITION"):
        channel.call_slot("CreateClosingNonce")


@register_gateway_case
def refuse_irreplaceable_offer(cluster: Cluster) -> None:
    """With two live probes, a commitment whose only change fails a sign check could not be replaced."""
    allow_offers(cluster)
    channel, offer = GatewayChannel(cluster, NODE), build_offer(cluster, 5_000_000, 2)
    for ticket in (0, 1):
        probe = build_addition(1, cluster.get_height() + 200, kind="PROBE", ticket=ticket)
        probe["add"]["payment_hash"] = b"lnquorum probe without preimage."
        channel.commit_updates(NODE, probe)
    expect_refused_updates(channel, offer, ticket=2)
    channel.commit_updates(PEER, {"fail": 0})
    channel.commit_updates(NODE, offer)


@register_gateway_case
def refuse_forward_from_closing_channel(cluster: Cluster) -> None:
    incoming, outgoing, expiry = GatewayChannel(cluster), GatewayChannel(cluster, NODE), cluster.get_height() + 200
    incoming.commit_updates(PEER, build_addition(5_000_000, expiry + 40))
    route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": 5_000_000, "cltv_expiry": expiry}
    incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
    incoming.force_close()
    expect_refused_updates(outgoing, build_addition(5_000_000, expiry, source_slot=incoming.slot), ticket=0)


@require_anchors
@register_gateway_case
def refuse_invalid_shutdown_script(cluster: Cluster) -> None:
    """No mempool relays a bare OP_TRUE output. The refusal leaves the channel open."""
    channel, nonce = GatewayChannel(cluster, NODE), Nonce().encode_public()
    with expect_status("FAILED_PRECONDITION"):
        channel.call_slot(
            "SignMutualClose", is_closer=True, counterparty_script=b"\x51", fee_sat=500, counterparty_nonce=nonce
        )
    channel.commit_updates(NODE, FEE_UPDATE)


@register_gateway_case
def sign_replacement_of_mutual_close(cluster: Cluster) -> None:
    """The caller can raise the fee in both roles, also after a restart."""
    channel = GatewayChannel(cluster, push_msat=400_000_000)
    cluster.broadcast_transaction(channel.sign_closing(NODE, 500))
    cluster.restart_gateway()
    for closer, fee_sat in ((NODE, 1_000), (PEER, 2_000), (PEER, 3_000)):
        cluster.broadcast_transaction(channel.sign_closing(closer, fee_sat))


@register_gateway_case
def sign_evicted_funding_during_force_close(cluster: Cluster) -> None:
    """The caller can obtain the funding transaction again, and the watchtower then finishes the close."""
    channel = GatewayChannel(cluster, NODE, is_activated=False)
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height() - 2))
    cluster.wait_for_voters()
    channel.call_slot("ForceClose")
    cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
    txid = cluster.broadcast_transaction(channel.call_slot("SignFunding", **channel.funding_terms).transaction)
    require_true(txid == channel.peer.funding_txid, "SignFunding returned another transaction")
    mine_until(cluster, lambda: get_wallet_balance(channel) > 1_000_000, "the sweep")
