"""A gateway without the files of the host that has sent a withdrawal must not offer its input after an eviction.

`wallet withdraw` sends it while no gateway runs. The control evicts nothing.
"""

import shutil

from deployment import DESTINATION
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_outputs():
    with run_gateway_cluster() as cluster:
        cluster.fund_script(cluster.get_account_script(), 500_000)
        cluster.mine_blocks(1)
        approval = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 100_000)
        txid = cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
        shutil.rmtree(cluster.node_directory / "data" / "withdrawals")
        if not IS_CONTROL:
            cluster.call_ledger("simevict", txid)
        cluster.start_gateway()
        spenders = [output.spending_txid[::-1].hex() for output in cluster.call_gateway("ListOutputs").wallet]
        return txid in spenders, f"an output that {txid} spends", spenders


run_check(check_outputs)
