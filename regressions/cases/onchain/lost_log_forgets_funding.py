"""After the loss of `data/client`, the node never broadcasts an evicted funding again, and withdraws its input.

--control: the node restarts with its directory intact.
"""

import shutil

from node_harness import run_node_command
from onchain_harness import mine_until_confirmed, run_check, start_funding

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_funding(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    approval_path = cluster.approve_admin_operation(
        "withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000
    )
    txid = start_funding(cluster, 1_000_000).peer.funding_txid[::-1].hex()
    cluster.kill_participant("node")
    cluster.call_ledger("simevict", txid)
    if not is_control:
        shutil.rmtree(cluster.node_directory / "data" / "client")
    cluster.start_node()
    status, output = run_node_command(cluster, "wallet", "withdraw", "--approval", approval_path)
    (is_confirmed,) = mine_until_confirmed(cluster, [txid], 10)
    actual = f"confirmed {is_confirmed}, and exit status {status}: {output}"
    return is_confirmed and status == 3, "the funding confirms, and the withdrawal is pending", actual


run_check(check_funding)
