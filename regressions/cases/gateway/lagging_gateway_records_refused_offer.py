"""A gateway whose bitcoind is one block behind must refuse an invalid offer without a change, as a current one does.

--control: its bitcoind does not lag.
"""

import time

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from peer import build_addition


def check_offer():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=100000")
        channels = [GatewayChannel(cluster, push_msat=400_000_000) for _ in range(3)]
        cluster.call_gateway("ListOutputs")
        height = cluster.get_height()
        if not IS_CONTROL:
            ledger.fix_tip(height)
        cluster.mine_blocks(1)
        time.sleep(1)
        offers = {
            "near expiry": build_addition(7_000_000, height + 5, kind="ALLOWANCE", ticket=0),
            "far expiry": build_addition(7_000_000, height + 5000, kind="ALLOWANCE", ticket=0),
            "above the daily limit": build_offer(cluster, 200_000_000),
        }
        results = {}
        for channel, (name, offer) in zip(channels, offers.items(), strict=True):
            request = channel.build_answer(offer)["counterparty_commitment"]
            status, _ = gateway.call_once("SignCounterpartyCommitment", slot=channel.slot, **request)
            results[name] = (status, len(channel.call_slot("GetChannel").htlcs))
        expected = ("FAILED_PRECONDITION", 0)
        return set(results.values()) == {expected}, f"the status and HTLC count {expected}", results


run_check(check_offer)
