"""FollowEvents must deliver htlc_failed, close_confirmed and resolved for a breach that was settled while the
gateway was down.

The control restarts the gateway after 50 blocks instead of 105.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition


def check_events():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        incoming, outgoing = GatewayChannel(cluster), GatewayChannel(cluster, push_msat=400_000_000)
        expiry, amount_msat = cluster.get_height() + 500, 50_000_000
        incoming.commit_updates(PEER, build_addition(amount_msat, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": amount_msat, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        outgoing.commit_updates(NODE, build_addition(amount_msat, expiry, source_slot=incoming.slot))

        cluster.gateway.kill_process()
        outgoing.broadcast_commitment(PEER, 0, outgoing.peer.signed_commitments[0])
        cluster.mine_slowly(6)
        cluster.mine_blocks(50 if IS_CONTROL else 105)

        reader = EventReader(cluster.start_gateway())
        expected = {"closing", "htlc_failed", "close_confirmed", "resolved"}
        for _ in range(30):
            if expected <= set(reader.list_kinds(outgoing.slot)):
                break
            cluster.mine_blocks(1)
            time.sleep(1)
        actual = set(reader.list_kinds(outgoing.slot))
        return expected <= actual, f"at least the events {sorted(expected)}", sorted(actual)


run_check(check_events)
