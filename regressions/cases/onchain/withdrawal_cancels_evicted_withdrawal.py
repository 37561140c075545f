"""A second withdrawal must not take the input of an evicted one, for which `wallet withdraw` has exited with 0.

Either output of the wallet covers either withdrawal. The tracker restores a transaction only at the next block, and
the second withdrawal is proposed and broadcast before that. With --control nothing is evicted.
"""

from deployment import DESTINATION
from onchain_harness import mine_until_confirmed, run_check

EXPECTED_FAILURE = r"is_first_confirmed=False, is_second_confirmed=True"


def withdraw_amount(cluster, amount_sat):
    approval = cluster.approve_act("withdrawal", "--address", DESTINATION, "--amount-sat", amount_sat)
    return cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)


def check_withdrawals(cluster, is_control):
    cluster.start_node()
    for value_sat in (1_000_000, 900_000):
        cluster.fund_script(cluster.get_account_script(), value_sat)
    cluster.mine_and_wait(1)
    first_txid = withdraw_amount(cluster, 700_000)
    if not is_control:
        cluster.call_ledger("simevict", first_txid)
    second_txid = withdraw_amount(cluster, 600_000)
    is_first_confirmed, is_second_confirmed = mine_until_confirmed(cluster, [first_txid, second_txid], 4)
    result = f"{is_first_confirmed=}, {is_second_confirmed=}"
    return is_first_confirmed and is_second_confirmed, "both withdrawals confirm", result


run_check(check_withdrawals)
