"""A gateway whose bitcoind lags or fails must accept a write_off_htlc that is valid at the voters' height.

The caller drops a refused update, and the incoming HTLC then expires. The forward expired 2 blocks before the tip.
--failing: the bitcoind answers every call with error -28 instead of lagging. --control: it has no fault.
"""

import sys
import time

from checks import wait_until
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from peer import NODE, PEER, build_addition

AMOUNT_MSAT = 9_000_000


def check_write_off():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        incoming, outgoing = GatewayChannel(cluster, PEER), GatewayChannel(cluster, NODE)
        expiry = cluster.get_height() + 25
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        source = {"ticket": 0, "source_slot": incoming.slot, "source_htlc_id": 0}
        outgoing.commit_updates(NODE, build_addition(AMOUNT_MSAT, expiry, bytes(32), **source))
        cluster.mine_blocks(24)
        cluster.call_gateway("ListOutputs")
        if not IS_CONTROL:
            if "--failing" in sys.argv:
                ledger.is_warming_up = True
            else:
                ledger.fix_tip(expiry - 1)
        cluster.mine_blocks(3)
        time.sleep(1)
        request = {"changes": [{"write_off_htlc": 0}]}
        results = []

        def is_answered():
            results.append(gateway.call_once("UpdateRoutes", slot=incoming.slot, **request))
            return results[-1][0] != "UNAVAILABLE"

        wait_until(is_answered, "another status than UNAVAILABLE")
        return results[-1][0] == "OK", "OK, at once or after UNAVAILABLE", results[-1]


run_check(check_write_off)
