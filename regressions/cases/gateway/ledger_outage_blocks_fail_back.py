"""A gateway that starts while its bitcoind fails must still release a forward whose ticket is cancelled.

The voters have current ledger views. In the control the bitcoind works.
"""

from checks import wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from node_harness import poll_until
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 20_000_000


def check_fail_back():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        cluster.start_gateway()
        incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
        expiry = cluster.get_height() + 100
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        outgoing.call_slot("UpdateRoutes", changes=[{"cancel_ticket": 0}])

        cluster.gateway.kill_process()
        ledger.is_warming_up = not IS_CONTROL
        gateway = cluster.start_gateway(waits_for_watchtower=False)
        wait_until(lambda: gateway.call_once("GetInfo")[0] == "OK", "the gateway")
        results = []

        def is_released():
            changes = [{"unroute_htlc": {"id": 0}}]
            results.append(gateway.call_once("UpdateRoutes", slot=incoming.slot, changes=changes))
            return results[-1][0] == "OK"

        return poll_until(is_released, 20), "OK", results[-1][0]


run_check(check_fail_back)
