"""Cases for the gateway, from public bug reports and from its documented contract."""

from contextlib import suppress
from typing import Any

import grpc

from checks import require_true, wait_until
from cluster import Cluster, format_error, mine_until
from gateway_channel import GatewayChannel, build_offer, expect_status, get_wallet_balance
from peer import FEE_UPDATE, NODE, PEER, PEER_SCRIPT, build_addition, build_fulfillment
from registry import register_gateway_case, require_anchors
from taproot import Nonce


@register_gateway_case
def run_lifecycle(cluster: Cluster) -> None:
    """Opens channels in both roles, forwards, fails back, updates the fee, and closes in all three ways."""
    incoming, outgoing, third = (
        GatewayChannel(cluster, PEER),
        GatewayChannel(cluster, NODE),
        GatewayChannel(cluster, NODE),
    )
    expiry = cluster.get_height() + 200
    for htlc_id, removal in enumerate((build_fulfillment(0), {"fail": 1})):
        incoming.commit_updates(PEER, build_addition(50_001_500, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": 50_000_500, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": htlc_id, "route": route}}])
        source = {"ticket": htlc_id, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
        outgoing.commit_updates(NODE, build_addition(50_000_500, expiry, bytes(32), **source))
        outgoing.commit_updates(PEER, removal)
        if "fail" in removal:
            incoming.call_slot("UpdateRoutes", changes=[{"unroute_htlc": {"id": htlc_id}}])
        incoming.commit_updates(NODE, removal)
    if cluster.uses_anchors:
        third.commit_updates(NODE, {"feerate_per_kw": 2_000})
    cluster.broadcast_transaction(incoming.sign_closing(PEER, 500))
    cluster.broadcast_transaction(outgoing.sign_closing(NODE, 500))
    third.force_close()


# Public reports, on the gateway.


@register_gateway_case
def replay_older_calls(cluster: Cluster) -> None:
    """https://github.com/Blockstream/greenlight/pull/527: a replayed older call must not fail the channel."""
    channel = GatewayChannel(cluster)
    failures: list[str] = []
    commitment = channel.receive_commitment(cluster.build_peer_update())
    channel.send_revocation()
    channel.send_commitment()
    revocation = channel.receive_revocation()
    channel.commit_updates(PEER, cluster.build_peer_update(3_000))
    for method, request in (("ValidateHolderCommitment", commitment), ("ValidateCounterpartyRevocation", revocation)):
        try:
            channel.call_slot(method, **request)
        except grpc.RpcError as error:
            failures += [f"{method}: {format_error(error)}"] * (error.code() == grpc.StatusCode.ABORTED)
    channel.commit_updates(PEER, cluster.build_peer_update())
    require_true(not failures, "; ".join(failures))


@register_gateway_case
def validate_resigned_commitment(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/3157: the held commitment, signed again, must not fail the channel."""
    channel = GatewayChannel(cluster)
    request = channel.receive_commitment(cluster.build_peer_update())
    channel.call_slot("ValidateHolderCommitment", **request | {"signatures": channel.peer.sign_commitment(1)})
    channel.finish_exchange()
    channel.force_close()


@register_gateway_case
def revoke_without_successor(cluster: Cluster) -> None:
    """https://github.com/Blockstream/greenlight/issues/476: an early revocation is refused, and works later."""
    channel = GatewayChannel(cluster)
    with expect_status("FAILED_PRECONDITION"):
        channel.send_revocation()
    channel.commit_updates(PEER, cluster.build_peer_update())
    channel.force_close()


@register_gateway_case
def sign_duplicate_hashes(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/4118: equal HTLC outputs are ordered by expiry."""
    cluster.amend_limits("daily_spending_limit_sat=500000")
    channel, expiry = GatewayChannel(cluster, push_msat=400_000_000), cluster.get_height() + 200
    terms = [(20_000_999, expiry + 1), (20_000_000, expiry), (20_000_500, expiry + 2), (20_000_000, expiry)]
    channel.commit_updates(PEER, *(build_addition(*term) for term in terms))
    channel.commit_updates(NODE, *(build_addition(*t, kind="ALLOWANCE", ticket=i) for i, t in enumerate(terms)))
    channel.commit_updates(NODE, build_fulfillment(2), {"fail": 1})
    channel.force_close()


@register_gateway_case
def accept_dust_htlcs(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/issues/2336: excess incoming dust is committed, then failed."""
    channel, expiry = GatewayChannel(cluster, dust_limit_sat=546), cluster.get_height() + 200
    amounts_msat = [353_999, 354_000, 545_999, 546_000] + [350_000] * 100
    channel.commit_updates(PEER, *(build_addition(amount_msat, expiry) for amount_msat in amounts_msat))
    channel.commit_updates(NODE, *({"fail": htlc_id} for htlc_id in range(4, 104)))
    channel.force_close()


@require_anchors
@register_gateway_case
def cross_fee_update_and_htlc(cluster: Cluster) -> None:
    """https://github.com/lightningnetwork/lnd/issues/6793: a crossing HTLC takes the funder below its reserve."""
    cluster.amend_limits("daily_spending_limit_sat=1000000")
    channel = GatewayChannel(cluster, NODE)
    channel.commit_updates(NODE, build_offer(cluster, 965_000_000))
    channel.commit_updates(PEER, build_fulfillment(0))
    channel.send_commitment({"feerate_per_kw": 25_000})
    channel.commit_updates(PEER, *[build_addition(5_000_000, cluster.get_height() + 200)] * 4)
    channel.commit_updates(NODE, *map(build_fulfillment, range(4)))
    channel.force_close()


@require_anchors
@register_gateway_case
def accept_fee_spike(cluster: Cluster) -> None:
    """https://github.com/Blockstream/greenlight/issues/538: the funder's update_fee follows the ledger's estimate."""
    channel = GatewayChannel(cluster)
    cluster.call_ledger("simsetminfeerate", 30_000)
    cluster.mine_blocks(1)
    channel.commit_updates(PEER, {"feerate_per_kw": 30_000})


@require_anchors
@register_gateway_case
def raise_feerate_limit(cluster: Cluster) -> None:
    """After an amendment of max_feerate_per_kw, a commitment that was refused can be validated."""
    channel = GatewayChannel(cluster)
    request = channel.build_peer_commitment({"feerate_per_kw": 30_000})
    with suppress(grpc.RpcError):
        channel.call_slot("ValidateHolderCommitment", **request)
    cluster.amend_limits("max_feerate_per_kw=100000")

    def validate_commitment() -> Any:
        with suppress(grpc.RpcError):
            return channel.call_slot("ValidateHolderCommitment", **request)

    wait_until(validate_commitment, "the gateway adopts the amendment")
    channel.finish_exchange()


@register_gateway_case
def close_with_rounded_fee(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/9495: msat remainders do not count toward the fee limit."""
    channel = GatewayChannel(cluster, push_msat=400_000_999)
    cluster.broadcast_transaction(channel.sign_closing(NODE, 25_000))


@register_gateway_case
def refuse_zero_reserve(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/pull/1163: LDK accepts reserve 0, but BOLT 2 refuses it."""
    with expect_status("FAILED_PRECONDITION"):
        GatewayChannel(cluster, channel_reserve_sat=0)


# The gateway's documented contract.


@register_gateway_case
def update_after_invalid_close_request(cluster: Cluster) -> None:
    """INVALID_ARGUMENT means that nothing changed, so the channel can still be updated."""
    channel, nonce = GatewayChannel(cluster), Nonce().encode_public()
    with expect_status("INVALID_ARGUMENT"):
        channel.call_slot("SignMutualClose", counterparty_script=PEER_SCRIPT, counterparty_nonce=nonce)
    channel.commit_updates(PEER, cluster.build_peer_update(), build_addition(5_000_000, cluster.get_height() + 200))


@require_anchors
@register_gateway_case
def update_after_refused_fee_update(cluster: Cluster) -> None:
    """FAILED_PRECONDITION without an HTLC id means that the channel is fine; this fee leaves no output."""
    channel, nonce = GatewayChannel(cluster, NODE, 25_000, channel_reserve_sat=1_000), Nonce().encode_public()
    request = {"commitment_number": 1, "updates": [{"feerate_per_kw": 25_000}], "counterparty_nonce": nonce}
    with expect_status("FAILED_PRECONDITION"):
        channel.call_slot("SignCounterpartyCommitment", **request)
    channel.commit_updates(NODE, FEE_UPDATE)


@register_gateway_case
def report_force_close(cluster: Cluster) -> None:
    """GetChannel must show a force close that has confirmed, so that a restored node does not reestablish."""
    channel = GatewayChannel(cluster)
    require_true(not channel.call_slot("GetChannel").is_force_closing, "an open channel is_force_closing")
    channel.force_close()
    cluster.mine_blocks(6)
    cluster.restart_gateway()
    require_true(channel.call_slot("GetChannel").is_force_closing, "is_force_closing is not set")
    wait_until(lambda: channel.call_slot("GetChannel").closing_depth >= 6, "GetChannel has the closing transaction")


@register_gateway_case
def claim_htlc_with_late_preimage(cluster: Cluster) -> None:
    """The node learns a preimage while the peer owes a revocation and is offline; the HTLC must be claimed."""
    channel, expiry = GatewayChannel(cluster), cluster.get_height() + 400
    channel.commit_updates(PEER, build_addition(300_000_000, expiry, b"\1" * 32), build_addition(1_000, expiry))
    cluster.fund_script(channel.wallet_script, 100_000)
    channel.send_commitment({"fail": 1})
    errors = []
    for number in (2, 3):
        try:
            channel.obtain_signatures(number, [build_fulfillment(0, b"\1" * 32)])
        except grpc.RpcError as error:
            errors.append(f"commitment {number}: {format_error(error)}")
    channel.force_close()
    mine_until(
        cluster, lambda: get_wallet_balance(channel) > 350_000, f"the claim of 300,000 sat ({'; '.join(errors)})"
    )


@register_gateway_case
def claim_htlc_with_recorded_preimage(cluster: Cluster) -> None:
    """Control for claim_htlc_with_late_preimage: the watchtower claims an HTLC whose fulfillment was signed."""
    channel = GatewayChannel(cluster)
    channel.commit_updates(PEER, build_addition(300_000_000, cluster.get_height() + 400))
    cluster.fund_script(channel.wallet_script, 100_000)
    channel.send_commitment(build_fulfillment(0))
    channel.force_close()
    mine_until(cluster, lambda: get_wallet_balance(channel) > 350_000, "the claim of 300,000 sat")


@register_gateway_case
def punish_revoked_commitment(cluster: Cluster) -> None:
    """The watchtower takes all outputs of a revoked commitment of a gateway channel."""
    channel = GatewayChannel(cluster)
    channel.commit_updates(PEER, build_addition(300_000_000, cluster.get_height() + 400))
    channel.commit_updates(NODE, build_fulfillment(0))
    channel.broadcast_commitment(PEER, 1, channel.peer.signed_commitments[1])
    mine_until(cluster, lambda: get_wallet_balance(channel) > 990_000, "the penalty", 1)


@register_gateway_case
def withdraw_beside_gateway(cluster: Cluster) -> None:
    """An approved withdrawal is possible while the gateway runs in place of the node."""
    cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 1_000_000)
    cluster.mine_blocks(3)
    address = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
    approval = cluster.approve_admin_operation(
        "withdrawal", "--address", address, "--amount-sat", 100_000, "--max-fee-sat", 5_000
    )
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
