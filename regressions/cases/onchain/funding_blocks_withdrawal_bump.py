"""A funding that conflicts with a withdrawal in the mempool keeps that withdrawal's fee from rising.

The funding selects the input while the withdrawal is evicted. --control: without the funding.
"""

from node_harness import run_node_command
from onchain_harness import run_check, sign_unrecorded_withdrawal, start_funding

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_withdrawal(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    approval_path = cluster.approve_admin_operation(
        "withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000
    )
    command = ("wallet", "withdraw", "--approval", approval_path)
    cluster.kill_participant("node")
    transaction = sign_unrecorded_withdrawal(cluster, approval_path)
    if not is_control:
        cluster.start_node()
        funding_txid = start_funding(cluster, 1_000_000).peer.funding_txid[::-1].hex()
        cluster.kill_participant("node")
        cluster.call_ledger("simevict", funding_txid)
    txid = cluster.call_ledger("sendrawtransaction", transaction)
    cluster.start_node()
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 10})
    status, output = run_node_command(cluster, *command)
    return status == 0 and output != txid, "exit status 0 and a new txid", f"exit status {status}: {output}"


run_check(check_withdrawal)
