"""A BroadcastFunding that the ledger rejects has certified a charge, so it must return UNAVAILABLE.

The same call succeeds after the fee spike. --control: there is no spike.
"""

from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from unfunded_channel import UnfundedChannel


def check_status():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        channel = UnfundedChannel(cluster)
        cluster.call_gateway("ListOutputs")
        cluster.call_ledger("simsetminfeerate", 250 if IS_CONTROL else 250_000)
        status, detail = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        cluster.call_ledger("simsetminfeerate", 250)
        cluster.call_gateway("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        if IS_CONTROL:
            return status == "OK", "OK", status
        return status == "UNAVAILABLE" and "is signed" in detail, "UNAVAILABLE after signing", f"{status} ({detail})"


run_check(check_status)
