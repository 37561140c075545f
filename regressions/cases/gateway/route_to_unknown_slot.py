"""A route to a slot without a channel must be refused, or else be removable, so that its HTLC can be failed.

The trigger leaves `Route.slot` at its default 0. The control routes to an open channel.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import PEER, build_addition


def check_route():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        incoming, outgoing, expiry = GatewayChannel(cluster), GatewayChannel(cluster), cluster.get_height() + 200
        incoming.commit_updates(PEER, build_addition(50_000_000, expiry))
        slot = outgoing.slot if IS_CONTROL else 0
        route = {"slot": slot, "ticket": 0, "amount_msat": 50_000_000, "cltv_expiry": expiry - 40}

        def change_routes(slot, change):
            return gateway.call_once("UpdateRoutes", slot=slot, changes=[change])[0]

        statuses = {"route_htlc": change_routes(incoming.slot, {"route_htlc": {"htlc_id": 0, "route": route}})}
        signing = {
            "commitment_number": 2,
            "updates": [{"fail": 0}],
            "counterparty_nonce": incoming.peer.nonce.encode_public(),
        }
        for _ in range(20):
            statuses["cancel_ticket"] = change_routes(slot, {"cancel_ticket": 0})
            statuses["unroute_htlc"] = change_routes(incoming.slot, {"unroute_htlc": {"id": 0}})
            statuses["fail"] = gateway.call_once("SignCounterpartyCommitment", slot=incoming.slot, **signing)[0]
            if statuses["fail"] == "OK":
                break
            time.sleep(1)
        return statuses["fail"] == "OK", "the HTLC can be failed", statuses


run_check(check_route)
