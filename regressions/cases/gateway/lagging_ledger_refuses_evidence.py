"""A gateway whose bitcoind lags must answer valid evidence of a close with UNAVAILABLE, not FAILED_PRECONDITION.

The caller drops a refused update, and the incoming HTLC then expires. In the control the bitcoind does not lag.
"""

from checks import wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 20_000_000


def check_evidence():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        reader = EventReader(cluster.start_gateway())
        incoming, outgoing = GatewayChannel(cluster), GatewayChannel(cluster, NODE)
        open_height = cluster.get_height()
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, open_height + 140))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": open_height + 100}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        outgoing.force_close()
        cluster.mine_blocks(4)
        wait_until(lambda: reader.find_event(outgoing.slot, "close_confirmed"), "close_confirmed")
        point = reader.find_event(outgoing.slot, "close_confirmed").confirmed_commitment_point
        request = {"changes": [{"unroute_htlc": {"id": 0, "confirmed_commitment_point": point}}]}

        cluster.gateway.kill_process()
        if not IS_CONTROL:
            ledger.fix_tip(open_height + 1)
        gateway = cluster.start_gateway(cluster.copy_node_directory("standby"))
        cluster.call_gateway("GetChannel", slot=incoming.slot)
        status, detail = gateway.call_once("UpdateRoutes", slot=incoming.slot, **request)
        ledger.fixed_tip = None
        if status == "UNAVAILABLE":
            incoming.call_slot("UpdateRoutes", **request)
        actual = status if status == "OK" else f"{status} ({detail})"
        return status in ("OK", "UNAVAILABLE"), "OK, at once or after UNAVAILABLE", actual


run_check(check_evidence)
