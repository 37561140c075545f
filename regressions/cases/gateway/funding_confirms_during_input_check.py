"""A BroadcastFunding during which the funding confirms must not return FAILED_PRECONDITION.

The gateway's bitcoind answers gettxspendingprevout 1 s late, and a block arrives meanwhile. --control: no block.
"""

import time

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from ledger_faults import FaultyLedger
from unfunded_channel import UnfundedChannel


def check_broadcast():
    with run_gateway_cluster() as cluster:
        ledger = FaultyLedger(cluster, "node")
        gateway = cluster.start_gateway()
        channel = UnfundedChannel(cluster)
        cluster.call_gateway("ListOutputs")
        request = dict(slot=channel.slot, **channel.funding_terms)
        cluster.call_gateway("BroadcastFunding", **request)

        def delay_call(call, forward_call):
            if call["method"] == "gettxspendingprevout":
                ledger.intercept_call = None
                if not IS_CONTROL:
                    cluster.call_ledger("simmine", 1)
                time.sleep(1)

        ledger.intercept_call = delay_call
        status, detail = gateway.call_once("BroadcastFunding", **request)
        return status in ("OK", "UNAVAILABLE"), "OK or UNAVAILABLE", f"{status} ({detail})"


run_check(check_broadcast)
