"""A repeated `wallet withdraw` exits with 1 if the mempool has evicted its transaction and now rejects it.

A miner that still has the transaction then confirms it. With --control the mempool keeps it.
"""

from deployment import DESTINATION, run_check


def check_withdrawal(cluster, is_control):
    cluster.start_funded(wallet_outputs=(1_000_000,))
    path = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --amount-sat 700000")
    command = f"wallet withdraw --dir node --approval {path}"
    txid = cluster.run_command(command).strip()
    transaction = cluster.call_ledger("getrawtransaction", txid)
    if not is_control:
        cluster.call_ledger("simevict", txid)
    error = {"code": -26, "message": "mempool min fee not met"}
    cluster.call_ledger("simsetbehavior", {"errors": {"submitpackage": error, "sendrawtransaction": error}})
    status = cluster.run_logged(command).status
    cluster.call_ledger("simminetransactions", [transaction])
    paid_sat = cluster.get_balance(DESTINATION)
    return status in (0, 3), "exit status 0 or 3", f"exit status {status}, and {paid_sat} sat"


run_check(check_withdrawal)
