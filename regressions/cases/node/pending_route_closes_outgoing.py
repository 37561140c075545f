"""A route that only one voter has makes a watchtower close the idle outgoing channel, after the incoming one closed.

The node and all voters crash while only witness1 has the step that routes a forward, and the node loses its log. The
sender force closes during the outage. witness1 returns after the route's expiry, two other voters stop so that each
read includes it, and a watchtower restarts.
--control: the sender's channel stays open, so the node's first step supersedes the route.
"""

import time

from onchain_harness import open_channels, run_check
from pending_route_harness import OTHER_VOTERS, check_outgoing_channel, leave_pending_route


def check_channel(cluster, is_control):
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 500_000_000])
    expiry = cluster.get_height() + 40
    leave_pending_route(cluster, incoming, outgoing, expiry)
    if not is_control:
        incoming.mine_commitment(1)
    cluster.call_ledger("simmine", 3)
    # The node reads the close before it can make a step.
    cluster.start_participant("node")
    time.sleep(5)
    for name in OTHER_VOTERS:
        cluster.start_participant(name)
    cluster.wait_for_control_socket()
    return check_outgoing_channel(cluster, outgoing, expiry)


run_check(check_channel)
