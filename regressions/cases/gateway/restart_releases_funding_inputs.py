"""A restarted gateway withdraws the input of an evicted funding, although BroadcastFunding had returned OK.

--control: without the restart.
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
        cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
        if not IS_CONTROL:
            gateway.kill_process()
            gateway = cluster.start_gateway()
        spenders = {output.spending_txid for output in cluster.call_gateway("ListOutputs").wallet} - {b""}
        status, _ = gateway.call_once("Withdraw", approval=approval)
        is_correct = (spenders, status) == ({channel.peer.funding_txid}, "UNAVAILABLE")
        return is_correct, "1 spender, and Withdraw UNAVAILABLE", f"{len(spenders)} spenders, and Withdraw {status}"


run_check(check_funding)
