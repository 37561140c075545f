"""The commitment fee on the reference node's channels."""

import json
from contextlib import suppress

import grpc

from checks import CheckError, require_true, wait_until
from cluster import Cluster, format_error
from gateway_channel import GatewayChannel
from peer import FEE_UPDATE, PEER, build_addition
from registry import register_gateway_case, register_node_case, require_anchors
from wire_channel import UPDATE_ADD, UPDATE_FAIL, UPDATE_FEE, UPDATE_FULFILL, WireChannel
from wire_setup import accept_wire_channel, get_summary, open_ready_channel, open_wire_channel


def commit_feerates(channel: WireChannel, *feerates_per_kw: int) -> None:
    for feerate_per_kw in feerates_per_kw:
        channel.send_update({"feerate_per_kw": feerate_per_kw})
        channel.commit_updates()


def pay_invoice(channel: WireChannel, amount_msat: int) -> None:
    """Sends the HTLC for a new invoice of the node."""
    cluster = channel.cluster
    invoice = json.loads(cluster.run_command("invoice", "--dir", cluster.node_directory, "--amount-msat", amount_msat))
    update = build_addition(amount_msat, cluster.get_height() + 200)
    update["add"]["payment_hash"] = bytes.fromhex(invoice["payment_hash"])
    channel.send_update(update)


@require_anchors
@register_node_case
def accept_peer_fee_spike(cluster: Cluster) -> None:
    """The funder's 101, 500 and 2,000 sat/vB are committed, and the mutual close pays our whole balance."""
    channel = open_wire_channel(cluster, 400_000_000)
    commit_feerates(channel, 25_250, 125_000, 500_000, 253)
    channel.send_shutdown()
    channel.propose_close(500)


@require_anchors
@register_node_case
def accept_channel_in_fee_spike(cluster: Cluster) -> None:
    channel = WireChannel(cluster)
    channel.request_channel(feerate_per_kw=125_000)
    channel.fund_channel()


@require_anchors
@register_node_case
def fund_channel_in_fee_spike(cluster: Cluster) -> None:
    """Our first feerate leaves the reserve of a small channel."""
    cluster.call_ledger("simsetminfeerate", 25_000)
    channel = accept_wire_channel(cluster, 25_500, channel_reserve_sat=1_000)
    balance_sat = 25_500 - 660 - 968 * channel.peer.feerate_per_kw // 1000
    require_true(balance_sat >= 1_000, f"open_channel leaves {balance_sat} sat; the reserve is 1000 sat")


@require_anchors
@register_node_case
def raise_fee_as_far_as_affordable(cluster: Cluster) -> None:
    """Our update_fee leaves the reserve and BOLT 2's fee spike buffer, and falls again after the spike."""
    channel = accept_wire_channel(cluster, 25_500, channel_reserve_sat=1_000)
    channel.send_ready()
    for estimate, expected in ((25_000, (25_500 - 1_000 - 660) * 1000 // (2 * (968 + 172))), (1_000, 1_000)):
        cluster.call_ledger("simsetminfeerate", estimate)
        feerate_per_kw = int.from_bytes(channel.receive_update(UPDATE_FEE)[32:36])
        require_true(feerate_per_kw == expected, f"expected update_fee {expected}, got {feerate_per_kw}")


@require_anchors
@register_node_case
def refuse_forward_after_high_fee(cluster: Cluster) -> None:
    """A revoked commitment pays 775,060 sat to fees and anchors, so the peer must keep that less 25,000 sat."""
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, 900_000_000)
    commit_feerates(incoming, 800_000, 253)
    incoming.send_forward(outgoing, 249_941_000)
    incoming.receive_update(UPDATE_FAIL)
    incoming.send_forward(outgoing, 249_940_000)
    outgoing.expect_message(UPDATE_ADD)


@require_anchors
@register_node_case
def refuse_payment_after_high_fee(cluster: Cluster) -> None:
    """As refuse_forward_after_high_fee, for the node's own invoices."""
    channel = open_ready_channel(cluster)
    commit_feerates(channel, 800_000, 253)
    for amount_msat, expected_type in ((249_941_000, UPDATE_FAIL), (249_940_000, UPDATE_FULFILL)):
        pay_invoice(channel, amount_msat)
        channel.commit_updates()
        channel.receive_update(expected_type)


@require_anchors
@register_node_case
def keep_reserve_of_funding_peer(cluster: Cluster) -> None:
    """BOLT 2: we offer no HTLC whose fee takes the funder below its reserve. One without an output has no fee."""
    incoming = open_ready_channel(cluster)
    outgoing = open_ready_channel(cluster, (1_000_000 - 10_000 - 660 - 968 - 171) * 1000)
    incoming.send_forward(outgoing, 5_000_000)
    incoming.receive_update(UPDATE_FAIL)
    incoming.send_forward(outgoing, 300_000)
    outgoing.expect_message(UPDATE_ADD)


@require_anchors
@register_node_case
def keep_fee_spike_buffer(cluster: Cluster) -> None:
    """BOLT 2: as funder we keep enough for twice the feerate, so that the peer can still pay us."""
    incoming, outgoing = open_ready_channel(cluster), accept_wire_channel(cluster, 500_000)
    outgoing.send_ready()
    wait_until(lambda: get_summary(outgoing)["is_usable"], "a usable channel")
    spendable_sat = 500_000 - 10_000 - 660 - (968 + 172) * 2 * outgoing.peer.feerate_per_kw // 1000
    incoming.send_forward(outgoing, (spendable_sat + 1) * 1000)
    incoming.receive_update(UPDATE_FAIL)
    incoming.send_forward(outgoing, spendable_sat * 1000)
    outgoing.expect_message(UPDATE_ADD)


@register_node_case
def refuse_payment_above_dust_exposure(cluster: Cluster) -> None:
    """BOLT 2: no preimage is revealed for a trimmed HTLC that takes the total above 25,000 sat."""
    channel = WireChannel(cluster)
    channel.request_channel(dust_limit_sat=1_000)
    channel.fund_channel()
    channel.receive_ready()
    channel.send_ready()
    for _ in range(26):
        pay_invoice(channel, 999_000)
    channel.commit_updates()
    htlc_id = int.from_bytes(channel.expect_message(UPDATE_FAIL)[32:40])
    require_true(htlc_id == 25, f"expected the failure of HTLC 25, got {htlc_id}")


@require_anchors
@register_gateway_case
def refuse_allowance_after_high_fee(cluster: Cluster) -> None:
    """As refuse_payment_after_high_fee, for a node that uses the gateway."""
    channel = GatewayChannel(cluster)
    for update in ({"feerate_per_kw": 800_000}, FEE_UPDATE, build_addition(249_941_000, cluster.get_height() + 200)):
        channel.commit_updates(PEER, update)
    try:
        channel.call_slot("RequestAllowance", htlc_id=0)
    except grpc.RpcError as error:
        require_true("fee_exposure" in format_error(error), format_error(error))
        return
    raise CheckError("expected a refusal of RequestAllowance, got OK")


@require_anchors
@register_gateway_case
def lower_feerate_limit(cluster: Cluster) -> None:
    """As raise_feerate_limit, with the bound that applies to the peer's feerate."""
    channel = GatewayChannel(cluster)
    request = channel.build_peer_commitment({"feerate_per_kw": 250})

    def is_validated() -> bool:
        with suppress(grpc.RpcError):
            return bool(channel.call_slot("ValidateHolderCommitment", **request))
        return False

    require_true(not is_validated(), "a feerate below min_feerate_per_kw was accepted")
    cluster.amend_limits("min_feerate_per_kw=250")
    wait_until(is_validated, "the gateway adopts the amendment")
    channel.finish_exchange()
