"""Like pending_route_closes_outgoing, but a watchtower force closes the incoming channel while the node is down.

No step can follow that close, so nothing supersedes the route.
--control: the incoming channel stays open.
"""

from checks import require_true
from node_actions import get_funding_spend
from node_harness import poll_until
from onchain_harness import open_channels, run_check
from pending_route_harness import OTHER_VOTERS, check_outgoing_channel, leave_pending_route
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward

EXPECTED_FAILURE = "got: a force close of the outgoing channel"


def check_channel(cluster, is_control):
    cluster.start_node()
    incoming, outgoing, source = open_channels(cluster, [200_000_000, 500_000_000, 0])
    offer_expiry, expiry = cluster.get_height() + 25, cluster.get_height() + 55
    if not is_control:
        request_forward(source, incoming, 100_000_000, offer_expiry, b"\1" * 32)
        incoming.receive_update(UPDATE_ADD)
        process_until_idle(source)
        process_until_idle(incoming)
    leave_pending_route(cluster, incoming, outgoing, expiry)
    for name in OTHER_VOTERS:
        cluster.start_participant(name)
    cluster.call_ledger("simmine", offer_expiry - cluster.get_height())
    while not is_control and not poll_until(lambda: get_funding_spend(incoming), 1):
        require_true(cluster.get_height() < expiry, "no watchtower closed the incoming channel")
        cluster.call_ledger("simmine", 1)
    cluster.call_ledger("simmine", 1)
    cluster.spawn_node()
    return check_outgoing_channel(cluster, outgoing, expiry)


run_check(check_channel)
