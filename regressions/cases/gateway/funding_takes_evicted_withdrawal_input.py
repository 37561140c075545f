"""BroadcastFunding must not take the input of an evicted withdrawal, for which Withdraw has returned OK.

The withdrawal is proposed between BuildFunding and BroadcastFunding. With --control nothing is evicted.
"""

from deployment import DESTINATION, decode_address
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_harness import poll_until
from peer import NODE

AMOUNT_SAT = 100_000


def check_withdrawal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        # Leaves the broadcast of the funding transaction to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        approval = cluster.approve_admin_operation(
            "withdrawal", "--address", DESTINATION, "--amount-sat", AMOUNT_SAT
        ).read_bytes()
        (txid,) = cluster.call_gateway("Withdraw", approval=approval).txids
        if not IS_CONTROL:
            # Until the next block, the tracker does not restore it.
            cluster.call_ledger("simevict", txid[::-1].hex())
        statuses = []

        def is_funding_answered():
            statuses.append(gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)[0])
            return statuses[-1] != "UNAVAILABLE"

        def is_input_spent_after_block():
            cluster.mine_blocks(1)
            outpoint = channel.funding_terms["inputs"][0]["outpoint"]
            return (cluster.get_spend(outpoint["txid"][::-1].hex(), outpoint["index"]) or {}).get("height")

        poll_until(is_funding_answered, 30)
        assert poll_until(is_input_spent_after_block, 60), "no block spends the input"
        paid_sat = cluster.call_ledger("simgetbalance", decode_address(DESTINATION))
        return paid_sat == AMOUNT_SAT, f"{AMOUNT_SAT} sat paid", f"{paid_sat} sat after BroadcastFunding {statuses[-1]}"


run_check(check_withdrawal)
