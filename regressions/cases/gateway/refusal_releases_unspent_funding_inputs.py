"""A funding has one confirmed and one unconfirmed input. A refusal during a fee spike releases the confirmed one.

No block has spent an input, yet `Withdraw` then double-spends the funding. --control: both inputs are confirmed.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_funding():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        # Leaves the broadcast of the funding transactions to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        parent = GatewayChannel(cluster, NODE, is_activated=False)
        change = {"outpoint": {"txid": parent.peer.funding_txid, "index": 1}, "value_sat": 99_000}

        class ChildChannel(GatewayChannel):
            def call_slot(self, method, **fields):
                if method == "BuildFunding":
                    fields["inputs"].append(change)
                return super().call_slot(method, **fields)

        child = ChildChannel(cluster, NODE, is_activated=False)

        def broadcast_funding(channel):
            return gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)

        parent.call_slot("BroadcastFunding", **parent.funding_terms)
        approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
        if IS_CONTROL:
            cluster.mine_blocks(1)
        child.call_slot("BroadcastFunding", **child.funding_terms)
        # 250 sat/vB is more than a child can pay within `max_funding_fee_sat`.
        cluster.call_ledger("simsetminfeerate", 62_500)
        for channel in [child] if IS_CONTROL else [child, parent]:
            cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
        cluster.mine_blocks(1)
        spike_statuses = [broadcast_funding(channel)[0] for channel in (parent, child)]
        cluster.call_ledger("simsetminfeerate", 250)
        cluster.mine_blocks(1)
        withdrawal_status, _ = gateway.call_once("Withdraw", approval=approval.read_bytes())
        broadcast_funding(parent)
        status, details = broadcast_funding(child)
        actual = f"spike {spike_statuses}, Withdraw {withdrawal_status}, then {status} {details}"
        return status == "OK", "the funding returns after the spike", actual


run_check(check_funding)
