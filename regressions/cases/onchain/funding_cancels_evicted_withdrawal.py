"""`channel open` must not take the input of an evicted withdrawal, for which `wallet withdraw` has exited with 0.

With --control nothing is evicted.
"""

from checks import CheckError
from deployment import DESTINATION
from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_withdrawal(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    cluster.mine_and_wait(1)
    approval = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 700_000)
    txid = cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    if not is_control:
        cluster.call_ledger("simevict", txid)
    try:
        start_funding(cluster, 500_000)
        opening = "funded"
    except CheckError as error:
        opening = str(error)
    (is_confirmed,) = mine_until_confirmed(cluster, [txid], 4)
    return is_confirmed, "the withdrawal confirms", f"{is_confirmed=}, {opening=}"


run_check(check_withdrawal)
