"""ListOutputs must not offer the input of an evicted withdrawal that `wallet withdraw` has sent beside the gateway.

The control evicts nothing.
"""

from deployment import DESTINATION
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_outputs():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 500_000)
        cluster.mine_blocks(1)
        cluster.call_gateway("ListOutputs")
        approval = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 100_000)
        txid = cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
        if not IS_CONTROL:
            cluster.call_ledger("simevict", txid)
        spenders = [output.spending_txid[::-1].hex() for output in cluster.call_gateway("ListOutputs").wallet]
        return txid in spenders, f"an output that {txid} spends", spenders


run_check(check_outputs)
