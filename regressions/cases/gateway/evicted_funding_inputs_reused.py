"""The gateway neither lists as free nor withdraws the inputs of a funding that the mempool has evicted.

--control: without the eviction.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_funding():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        # Leaves the broadcast of the funding transaction to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all").read_bytes()
        channel.call_slot("BroadcastFunding", **channel.funding_terms)

        def list_spenders():
            return {output.spending_txid[::-1].hex() for output in cluster.call_gateway("ListOutputs").wallet} - {""}

        (txid,) = list_spenders()
        if not IS_CONTROL:
            cluster.call_ledger("simevict", txid)
        spenders = list_spenders()
        status, _ = gateway.call_once("Withdraw", approval=approval)
        return (
            spenders == {txid} and status != "OK",
            f"spender {txid}, and no withdrawal",
            f"spenders {spenders}, and Withdraw {status}",
        )


run_check(check_funding)
