"""SignFunding signs a second funding with an input that BroadcastFunding has reserved for an evicted one.

--control: the first funding is never broadcast, so the input is free.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE


def check_funding():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        outpoint = cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 1_100_000)
        # Both channels select `outpoint`, and leave the broadcast to BroadcastFunding.
        cluster.fund_script = lambda script, amount_sat: outpoint
        cluster.broadcast_transaction = lambda transaction: None
        first, second = (GatewayChannel(cluster, NODE, is_activated=False) for _ in range(2))
        if not IS_CONTROL:
            first.call_slot("BroadcastFunding", **first.funding_terms)
            cluster.call_ledger("simevict", first.peer.funding_txid[::-1].hex())
        status, _ = gateway.call_once("SignFunding", slot=second.slot, **second.funding_terms)
        expected = "OK" if IS_CONTROL else "UNAVAILABLE"
        return status == expected, expected, status


run_check(check_funding)
