"""A gateway whose bitcoind gets no blocks sends no `htlc_failed` for a forward that a watchtower has timed out.

With --control the bitcoind has no fault.
"""

import os

from checks import poll_value
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, EventReader, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 50_000_000
# The watchtower's grace period, its claim, and `confirmation_depth` fit into these.
RESOLUTION_BLOCKS = 14


def check_timeout():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        reader = EventReader(gateway)
        incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
        expiry, preimage = cluster.get_height() + 25, os.urandom(32)
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 60, preimage))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        source = {"ticket": 0, "source_slot": incoming.slot, "source_htlc_id": 0}
        outgoing.commit_updates(NODE, build_addition(AMOUNT_MSAT, expiry, preimage, **source))
        if not IS_CONTROL:
            ledger.fix_tip(cluster.get_height())
        number = len(outgoing.peer.parties[PEER].commitments) - 1
        cluster.call_ledger("simminetransactions", [outgoing.peer.signed_commitments[number].hex()])
        cluster.mine_blocks(expiry - cluster.get_height())
        cluster.mine_slowly(RESOLUTION_BLOCKS)
        failures = poll_value(lambda: [event for event in list(reader.events) if event.HasField("htlc_failed")], 30)
        if not failures:
            return False, "`htlc_failed`", "no such event"
        point = failures[0].htlc_failed.evidence.confirmed_commitment_point
        changes = [{"unroute_htlc": {"id": 0, "confirmed_commitment_point": point}}]

        def get_final_status():
            status, _ = gateway.call_once("UpdateRoutes", slot=incoming.slot, changes=changes)
            return status != "UNAVAILABLE" and status

        status = poll_value(get_final_status, 30) or "UNAVAILABLE"
        return status == "OK", "OK for `unroute_htlc`", status


run_check(check_timeout)
