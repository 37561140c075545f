"""A fee spike evicts a funding and rejects its rebroadcast. The gateway then frees and withdraws its input.

--control: the caller skips BroadcastFunding during the spike.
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
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
        channel.call_slot("BroadcastFunding", **channel.funding_terms)
        # 250 sat/vB is more than a child can pay within `max_funding_fee_sat`.
        cluster.call_ledger("simsetminfeerate", 62_500)
        cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
        cluster.mine_blocks(1)
        if not IS_CONTROL:
            gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        cluster.call_ledger("simsetminfeerate", 250)
        cluster.mine_blocks(1)
        withdrawal_status, _ = gateway.call_once("Withdraw", approval=approval.read_bytes())
        status, details = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        actual = f"Withdraw {withdrawal_status}, then {status} {details}"
        return status == "OK", "the funding returns after the spike", actual


run_check(check_funding)
