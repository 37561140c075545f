"""The inputs of an evicted funding stay reserved after ForceClose, so no withdrawal can spend them.

--control: the gateway restarts after ForceClose.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_withdrawal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all").read_bytes()
        channel.call_slot("BroadcastFunding", **channel.funding_terms)
        cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
        statuses = [gateway.call_once("Withdraw", approval=approval)[0]]
        gateway.call_once("ForceClose", slot=channel.slot)
        if IS_CONTROL:
            gateway.kill_process()
            gateway = cluster.start_gateway()
        statuses.append(gateway.call_once("Withdraw", approval=approval)[0])
        return statuses == ["UNAVAILABLE", "OK"], "UNAVAILABLE, and OK after ForceClose", statuses


run_check(check_withdrawal)
