"""Cases for the gateway's UpdateChannel, which makes all calls of an update at once."""

from checks import Fields, require_true
from cluster import Cluster
from gateway_channel import GatewayChannel, expect_status
from peer import NODE, PEER, build_addition, build_fulfillment
from registry import register_gateway_case


def answer_peer(channel: GatewayChannel, received: Fields, *updates: Fields, **fields: object) -> None:
    """Answers the `received` messages with all that the node owes, and with `updates`."""
    channel.send_answer(received | channel.build_answer(*updates) | fields)


def receive_messages(channel: GatewayChannel, *updates: Fields) -> Fields:
    """Returns the peer's revocation if it owes one, and then its commitment if it has a change."""
    peer, received = channel.peer.parties[PEER], {}
    if peer.revoked_count < len(peer.commitments) - 1:
        received["counterparty_revocation"] = channel.peer.revoke_commitment()
    if updates or channel.peer.is_commitment_due(NODE):
        received["holder_commitment"] = channel.build_peer_commitment(*updates)
    return received


@register_gateway_case
def forward_with_one_call(cluster: Cluster) -> None:
    """Forwards one HTLC and fails another back. Routes travel with the messages, and both channels close."""
    incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
    expiry = cluster.get_height() + 200
    for htlc_id, removal in enumerate((build_fulfillment(0), {"fail": 1})):
        answer_peer(incoming, receive_messages(incoming, build_addition(50_001_000, expiry + 40)))
        route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": 50_000_000, "cltv_expiry": expiry}
        routing = [{"route_htlc": {"htlc_id": htlc_id, "route": route}}]
        answer_peer(incoming, receive_messages(incoming), route_changes=routing)
        source = {"ticket": htlc_id, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
        answer_peer(outgoing, {}, build_addition(50_000_000, expiry, bytes(32), **source))
        for updates in ((), (removal,), ()):
            answer_peer(outgoing, receive_messages(outgoing, *updates))
        answer_peer(incoming, {}, removal, route_changes=[{"unroute_htlc": {"id": htlc_id}}] * ("fail" in removal))
        answer_peer(incoming, receive_messages(incoming))
    balances = [channel.call_slot("GetChannel").holder_balance_msat for channel in (incoming, outgoing)]
    require_true(balances == [50_001_000, 950_000_000], f"the balances are {balances}")
    incoming.force_close()
    outgoing.force_close()


@register_gateway_case
def cross_commitments_in_one_call(cluster: Cluster) -> None:
    """The peer signs before it has seen our commitment, and both of its messages go into one call."""
    channel, expiry = GatewayChannel(cluster), cluster.get_height() + 200
    channel.commit_updates(PEER, build_addition(5_000_000, expiry))
    answer_peer(channel, {}, build_fulfillment(0))
    commitment = channel.build_peer_commitment(build_addition(6_000_000, expiry))
    received = {"holder_commitment": commitment, "counterparty_revocation": channel.peer.revoke_commitment()}
    answer_peer(channel, received, is_commitment_first=True)
    channel.finish_exchange()
    channel.force_close()


@register_gateway_case
def replay_one_call_after_crash(cluster: Cluster) -> None:
    """After SIGKILL, the same call returns the same revocation and valid signatures, and changes nothing."""
    channel, expiry = GatewayChannel(cluster), cluster.get_height() + 200
    answer_peer(channel, receive_messages(channel, build_addition(5_000_000, expiry)))
    request = receive_messages(channel, cluster.build_peer_update()) | channel.build_answer(build_fulfillment(0))
    first = channel.call_slot("UpdateChannel", **request)
    cluster.restart_gateway()
    second = channel.send_answer(request)
    is_equal = (first.channel, first.holder_revocation) == (second.channel, second.holder_revocation)
    require_true(is_equal, "the replay returned another channel or revocation")
    channel.finish_exchange()
    channel.force_close()


@register_gateway_case
def drop_refused_update_from_one_call(cluster: Cluster) -> None:
    """After FAILED_PRECONDITION no part has taken effect, and the call succeeds without the refused update."""
    channel = GatewayChannel(cluster)
    before = channel.call_slot("GetChannel")
    request = receive_messages(channel, cluster.build_peer_update()) | channel.build_answer()
    signing = request["counterparty_commitment"] | {"updates": [{"fail": 7}]}
    with expect_status("FAILED_PRECONDITION"):
        channel.call_slot("UpdateChannel", **request | {"counterparty_commitment": signing})
    require_true(channel.call_slot("GetChannel") == before, "the refused call changed the channel")
    channel.send_answer(request)
    channel.finish_exchange()
    channel.force_close()
