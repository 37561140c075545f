"""A refused UpdateRoutes leaves its write-off charged, so a later one exceeds the daily limit.

The limit admits one of two write-offs. The refused calls have an invalid second change, and both write-offs.
--control: without those calls.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 9_000_000


def check_write_off():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_write_off_limit_sat=10000")
        incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
        expiry = cluster.get_height() + 25
        for htlc_id in range(2):
            incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
            route = {"slot": outgoing.slot, "ticket": htlc_id, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
            incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": htlc_id, "route": route}}])
            source = {"ticket": htlc_id, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
            outgoing.commit_updates(NODE, build_addition(AMOUNT_MSAT, expiry, bytes(32), **source))
        cluster.mine_blocks(25)
        cluster.wait_for_voters()
        invalid_change = {"route_htlc": {"htlc_id": 7, "route": route | {"ticket": 7}}}
        calls = [[{"write_off_htlc": 0}, second] for second in (invalid_change, {"write_off_htlc": 1})]
        calls = ([] if IS_CONTROL else calls) + [[{"write_off_htlc": 1}]]
        statuses = [gateway.wait_for_verdict("UpdateRoutes", slot=incoming.slot, changes=changes) for changes in calls]
        expected = ["FAILED_PRECONDITION"] * (len(calls) - 1) + ["OK"]
        return statuses == expected, expected, statuses


run_check(check_write_off)
