"""`wallet withdraw` exits with 3 forever, and never prints what it paid, if one part has a conflict and one is evicted.

Of three parts, one confirms and the mempool evicts two. A withdrawal to the reserve then cancels one of those.
With --control the third part confirms too.
"""

from deployment import DESTINATION, run_check


def check_withdrawal(cluster, is_control):
    def run_withdrawal(path):
        return cluster.run_logged(f"wallet withdraw --dir node --approval {path}")

    cluster.start_funded(wallet_outputs=(100_000,) * 257)
    path = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all")
    _, wallet_txid, reserve_txid = run_withdrawal(path).stdout.split()
    # A node that runs would restore the evicted parts.
    cluster.stop_processes(["node"])
    for txid in [reserve_txid] if is_control else [reserve_txid, wallet_txid]:
        cluster.call_ledger("simevict", txid)
    other_path = cluster.approve_admin_operation(
        f"withdrawal --address {cluster.reserve_address} --fee-reserve --amount-sat 50000"
    )
    assert run_withdrawal(other_path).status == 0
    assert run_withdrawal(path).status == 3
    cluster.generate_blocks(200)
    statuses = [run_withdrawal(path).status, run_withdrawal(cluster.approve_admin_operation(f"renewal {path}")).status]
    return (
        3 not in statuses,
        "a final exit status 200 blocks after the conflict",
        f"exit statuses {statuses} before and after a renewal, {cluster.get_balance(DESTINATION)} sat paid, "
        f"{cluster.call_ledger('getmempoolinfo')['size']} mempool transactions",
    )


run_check(check_withdrawal)
