"""Forwards whose outgoing channel closes on the ledger."""

from checks import require_true
from cluster import Cluster
from gateway_channel import GatewayChannel, expect_status
from node_actions import PUSH_MSAT, fund_wallet
from peer import NODE, PEER, build_addition
from registry import register_gateway_case, register_node_case
from wire_channel import (
    UPDATE_ADD,
)
from wire_htlcs import expect_failure_by_height, get_removal, request_forward
from wire_setup import (
    open_ready_channel,
    require_open,
)


@register_node_case
def fail_back_uneconomical_htlc(cluster: Cluster) -> None:
    """https://github.com/ElementsProject/lightning/issues/6284

    The outgoing channel closes with a 500 sat HTLC whose output is not worth a claim. BOLT 2 requires the failure
    of the incoming HTLC at its cltv_expiry; without it, the upstream peer closes its channel too.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    fund_wallet(cluster)
    incoming_expiry = request_forward(incoming, outgoing, 500_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    outgoing.socket.close()
    expect_failure_by_height(incoming, 0, incoming_expiry)
    require_open(incoming)


@register_node_case
def fail_back_timed_out_htlc(cluster: Cluster) -> None:
    """https://github.com/spesmilo/electrum/issues/8547

    Control for fail_back_uneconomical_htlc and fail_back_htlc_with_shared_hash: large HTLCs with distinct hashes.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    fund_wallet(cluster)
    incoming_expiry = request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    request_forward(incoming, outgoing, 60_000_000, cluster.get_height() + 500, b"\1" * 32)
    outgoing.receive_update(UPDATE_ADD)
    outgoing.socket.close()
    expect_failure_by_height(incoming, 0, incoming_expiry)
    require_true(not get_removal(incoming, 1), "HTLC 1 was removed while the peer can still claim its forward")
    require_open(incoming)


@register_node_case
def fail_back_htlc_with_shared_hash(cluster: Cluster) -> None:
    """https://github.com/lightningdevkit/rust-lightning/issues/3570

    Two parts of one payment differ in amount and expiry. The first times out on the ledger, and must be failed
    back although the output of the second is unspent.
    """
    check_shared_hash(cluster, 60_000_000)


@register_node_case
def fail_back_htlc_with_identical_output(cluster: Cluster) -> None:
    """The two parts differ only in expiry, so their outputs on the node's commitment are identical."""
    check_shared_hash(cluster, 50_000_000)


def check_shared_hash(cluster: Cluster, second_amount_msat: int) -> None:
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    fund_wallet(cluster)
    incoming_expiry = request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    request_forward(incoming, outgoing, second_amount_msat, cluster.get_height() + 500)
    outgoing.receive_update(UPDATE_ADD)
    outgoing.socket.close()
    expect_failure_by_height(incoming, 0, incoming_expiry)
    require_true(not get_removal(incoming, 1), "HTLC 1 was removed while the peer can still claim its forward")
    require_open(incoming)


@register_gateway_case
def write_off_small_forward(cluster: Cluster) -> None:
    """The outgoing peer resolves neither forward. Only the small one can be failed back, and only from its expiry."""
    incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
    expiry = cluster.get_height() + 25
    for htlc_id, amount_msat in enumerate((9_999_999, 10_000_000)):
        incoming.commit_updates(PEER, build_addition(amount_msat, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": amount_msat, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": htlc_id, "route": route}}])
        source = {"ticket": htlc_id, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
        outgoing.commit_updates(NODE, build_addition(amount_msat, expiry, bytes(32), **source))
    with expect_status("FAILED_PRECONDITION"):
        incoming.call_slot("UpdateRoutes", changes=[{"write_off_htlc": 0}])
    cluster.mine_blocks(25)
    with expect_status("FAILED_PRECONDITION"):
        incoming.call_slot("UpdateRoutes", changes=[{"write_off_htlc": 1}])
    for _ in range(2):
        incoming.call_slot("UpdateRoutes", changes=[{"write_off_htlc": 0}])
    route = {"slot": outgoing.slot, "ticket": 2, "amount_msat": 1_000_000, "cltv_expiry": expiry}
    with expect_status("FAILED_PRECONDITION"):
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
    incoming.commit_updates(NODE, {"fail": 0})
