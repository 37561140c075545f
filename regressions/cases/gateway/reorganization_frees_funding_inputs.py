"""SignFunding accepts the input of another funding that a reorganization has removed at depth 1.

--control: the first funding is evicted before any block has it.
"""

from checks import wait_until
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
        txid = first.peer.funding_txid[::-1].hex()
        first.call_slot("BroadcastFunding", **first.funding_terms)
        if not IS_CONTROL:
            cluster.mine_blocks(1)
            wait_until(lambda: first.call_slot("BroadcastFunding", **first.funding_terms).is_confirmed, "the block")
            cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
        cluster.call_ledger("simevict", txid)
        status, details = gateway.call_once("SignFunding", slot=second.slot, **second.funding_terms)
        return status == "UNAVAILABLE" and txid in details, "UNAVAILABLE for the reserved input", status


run_check(check_funding)
