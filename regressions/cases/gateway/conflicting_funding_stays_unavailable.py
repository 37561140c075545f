"""BroadcastFunding returns UNAVAILABLE without end if a confirmed funding has spent the same input.

--control: the caller repeats BroadcastFunding for the first funding after its confirmation.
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
        first.call_slot("BroadcastFunding", **first.funding_terms)
        cluster.mine_blocks(10)
        first.call_slot("ActivateChannel", counterparty_second_point=first.peer.parties[1].points[1])
        if IS_CONTROL:
            first.call_slot("BroadcastFunding", **first.funding_terms)
        status, details = gateway.call_once("BroadcastFunding", slot=second.slot, **second.funding_terms)
        return status == "FAILED_PRECONDITION", "FAILED_PRECONDITION", f"{status} {details}"


run_check(check_funding)
