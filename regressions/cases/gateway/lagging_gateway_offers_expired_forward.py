"""A gateway whose bitcoind lags must refuse, without a change, a forward that has expired at the voters' height.

--control: its bitcoind does not lag.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from peer import PEER, build_addition

AMOUNT_MSAT, LAG_BLOCKS, DISTANCE_BLOCKS = 20_000_000, 17, 11


def check_forward():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        incoming, outgoing = (GatewayChannel(cluster, push_msat=400_000_000) for _ in range(2))
        height = cluster.get_height()
        expiry = height + DISTANCE_BLOCKS
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 80))
        cluster.call_gateway("ListOutputs")
        if not IS_CONTROL:
            ledger.fix_tip(height)
        cluster.mine_blocks(LAG_BLOCKS)
        # The gateway reads the voters' heights from its periodic polls.
        time.sleep(4)
        route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
        incoming.call_slot("UpdateRoutes", changes=[{"route_htlc": {"htlc_id": 0, "route": route}}])
        offer = build_addition(AMOUNT_MSAT, expiry, ticket=0, source_slot=incoming.slot, source_htlc_id=0)
        request = outgoing.build_answer(offer)["counterparty_commitment"]
        status, detail = gateway.call_once("SignCounterpartyCommitment", slot=outgoing.slot, **request)
        htlc_count = len(outgoing.call_slot("GetChannel").htlcs)
        is_correct = status == "FAILED_PRECONDITION" and "rule expiry_margin" in detail and htlc_count == 0
        return is_correct, "FAILED_PRECONDITION and no HTLC", f"{status} ({detail}) and {htlc_count} HTLCs"


run_check(check_forward)
