"""ListOutputs must not offer the input of an evicted withdrawal, for which Withdraw has returned OK.

The control evicts nothing.
"""

from deployment import DESTINATION
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_outputs():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        cluster.fund_script(cluster.call_gateway("GetInfo").wallet_script, 500_000)
        cluster.mine_blocks(1)
        approval = cluster.approve_admin_operation(
            "withdrawal", "--address", DESTINATION, "--amount-sat", 100_000
        ).read_bytes()
        (txid,) = cluster.call_gateway("Withdraw", approval=approval).txids
        if not IS_CONTROL:
            cluster.call_ledger("simevict", txid[::-1].hex())
        spenders = [output.spending_txid.hex() for output in cluster.call_gateway("ListOutputs").wallet]
        return txid.hex() in spenders, f"an output that {txid.hex()} spends", spenders


run_check(check_outputs)
