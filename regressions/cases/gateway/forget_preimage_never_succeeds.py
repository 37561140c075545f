"""`forget_preimage` with the evidence of the event `resolved` must not return UNAVAILABLE without end.

The incoming HTLC has 401 sat, which is not worth its claim. The control uses 50,001 sat.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition, build_fulfillment


def check_evidence():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        reader, incoming, outgoing = EventReader(gateway), GatewayChannel(cluster), GatewayChannel(cluster, NODE)
        expiry, amount_msat = cluster.get_height() + 60, 50_000_000 if IS_CONTROL else 400_000
        incoming.commit_updates(PEER, build_addition(amount_msat + 1_000, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": amount_msat, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        outgoing.commit_updates(NODE, build_addition(amount_msat, expiry, source_slot=incoming.slot))
        outgoing.commit_updates(PEER, build_fulfillment(0))
        incoming.broadcast_commitment(PEER, 1, incoming.peer.signed_commitments[1])
        cluster.mine_slowly(10)

        status, response = "no event resolved", ""
        for _ in range(20):
            if evidence := reader.find_event(incoming.slot, "resolved"):
                change = {
                    "forget_preimage": {"id": 0, "confirmed_commitment_point": evidence.confirmed_commitment_point}
                }
                status, response = gateway.call_once("UpdateRoutes", slot=outgoing.slot, changes=[change])
                if status != "UNAVAILABLE":
                    break
            cluster.mine_blocks(20)
            time.sleep(1)
        actual = f"UNAVAILABLE in 20 calls over 400 blocks ({response})" if status == "UNAVAILABLE" else status
        return status != "UNAVAILABLE", "a final status for the evidence of resolved", actual


run_check(check_evidence)
