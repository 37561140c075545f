"""`wallet withdraw` exits with 3 forever, and never prints what it paid, if one part has a conflict and one is evicted.

Of three parts, one confirms and the mempool evicts two. Another withdrawal then spends an input of one of those.
With --control the third part confirms too.
"""

import shutil

from deployment import DESTINATION, run_check

OTHER_DESTINATION = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def check_withdrawal(cluster, is_control):
    def run_withdrawal(path):
        return cluster.run_logged(f"wallet withdraw --dir node --approval {path}")

    cluster.start_funded(wallet_outputs=(100_000,) * 257)
    path = cluster.approve_act(f"withdrawal --address {DESTINATION} --all")
    _, wallet_txid, reserve_txid = run_withdrawal(path).stdout.split()
    # A node that runs, or has its files, would keep the inputs for the evicted withdrawal.
    cluster.stop_processes(["node"])
    shutil.rmtree(cluster.node_directory / "data" / "withdrawals")
    for txid in [reserve_txid] if is_control else [reserve_txid, wallet_txid]:
        cluster.call_ledger("simevict", txid)
    cluster.start_participants(["node"])
    assert cluster.wait_until_healthy()
    other_path = cluster.approve_act(f"withdrawal --address {OTHER_DESTINATION} --fee-reserve --amount-sat 50000")
    # Its transfer spends the input.
    assert "once it confirms" in run_withdrawal(other_path).stderr
    assert run_withdrawal(path).status == 3
    cluster.generate_blocks(200)
    statuses = [run_withdrawal(path).status, run_withdrawal(cluster.approve_act(f"renewal {path}")).status]
    return (
        3 not in statuses,
        "a final exit status 200 blocks after the conflict",
        f"exit statuses {statuses} before and after a renewal, {cluster.get_balance(DESTINATION)} sat paid, "
        f"{cluster.call_ledger('getmempoolinfo')['size']} mempool transactions",
    )


run_check(check_withdrawal)
