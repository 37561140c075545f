"""BroadcastFunding must not return FAILED_PRECONDITION if a block confirms the funding during the call.

`getrawtransaction` takes 1 s, which widens the interval between two reads. The control mines after the call.
"""

import threading

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE


def check_funding():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        # Leaves the broadcast of the funding transaction to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        channel.call_slot("BroadcastFunding", **channel.funding_terms)
        cluster.call_ledger("simsetbehavior", {"delays_ms": {"getrawtransaction": 1_000}})
        miner = threading.Timer(5 if IS_CONTROL else 0.5, cluster.call_ledger, ("simmine", 1))
        miner.start()
        status, response = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        miner.join()
        return (
            status in ("OK", "UNAVAILABLE"),
            "OK or UNAVAILABLE",
            status if status == "OK" else f"{status} ({response})",
        )


run_check(check_funding)
