"""BroadcastFunding must not evict a withdrawal for which Withdraw has returned OK.

The withdrawal is proposed between BuildFunding and BroadcastFunding. The control proposes it after BroadcastFunding.
"""

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE

ADDRESS, SCRIPT = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "0014751e76e8199196d454941c45d1b3a323f1433bd6"
AMOUNT_SAT = 100_000


def check_withdrawal():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 500_000)
        # Leaves the broadcast of the funding transaction to BroadcastFunding.
        cluster.broadcast_transaction = lambda transaction: None
        channel = GatewayChannel(cluster, NODE, is_activated=False)
        if IS_CONTROL:
            channel.call_slot("BroadcastFunding", **channel.funding_terms)
        approval = cluster.approve_admin_operation(
            "withdrawal", "--address", ADDRESS, "--amount-sat", AMOUNT_SAT
        ).read_bytes()
        first_status, _ = gateway.call_once("Withdraw", approval=approval)
        funding_status, _ = gateway.call_once("BroadcastFunding", slot=channel.slot, **channel.funding_terms)
        cluster.mine_blocks(6)
        last_status, _ = gateway.call_once("Withdraw", approval=approval)
        expected_sat, paid_sat = AMOUNT_SAT * (first_status == "OK"), cluster.call_ledger("simgetbalance", SCRIPT)
        statuses = f"Withdraw {first_status}, BroadcastFunding {funding_status}, Withdraw {last_status}"
        return paid_sat == expected_sat, f"{expected_sat} sat paid", f"{paid_sat} sat after {statuses}"


run_check(check_withdrawal)
