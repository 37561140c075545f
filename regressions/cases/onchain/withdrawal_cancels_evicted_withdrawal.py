"""A second withdrawal must not take the input of an evicted one, for which `wallet withdraw` has exited with 0.

Either output of the wallet covers either withdrawal. The second is proposed and submitted before the next block, and
while the mempool refuses the first. With --control nothing is evicted, so the second gets the other output.
"""

from deployment import DESTINATION
from node_harness import run_node_command
from onchain_harness import mine_until_confirmed, run_check


def withdraw_amount(cluster, amount_sat, address=DESTINATION):
    """Returns the exit status and the output of `wallet withdraw`."""
    approval = cluster.approve_admin_operation("withdrawal", "--address", address, "--amount-sat", amount_sat)
    return run_node_command(cluster, "wallet", "withdraw", "--approval", approval)


def check_withdrawals(cluster, is_control):
    cluster.start_node()
    for value_sat in (1_000_000, 900_000):
        cluster.fund_script(cluster.get_account_script(), value_sat)
    cluster.mine_and_wait(1)
    _, first_txid = withdraw_amount(cluster, 700_000)
    second_status = cancellation_status = None
    if not is_control:
        cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 20})
        cluster.call_ledger("simsetminfeerate", 5_000)
        cluster.call_ledger("simevict", first_txid)
        second_status, message = withdraw_amount(cluster, 600_000)
        print(message)
        cluster.call_ledger("simsetminfeerate", 250)
    (is_first_confirmed,) = mine_until_confirmed(cluster, [first_txid], 4)
    _, third_txid = withdraw_amount(cluster, 600_000)
    if not is_control:
        # Only a withdrawal to the fee reserve's address cancels an evicted one.
        cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 40})
        cluster.call_ledger("simsetminfeerate", 10_000)
        cluster.call_ledger("simevict", third_txid)
        reserve_address = cluster.run_command("wallet", "address", "--fee-reserve", "--dir", cluster.node_directory)
        cancellation_status, _ = withdraw_amount(cluster, 600_000, reserve_address)
    return (
        is_first_confirmed and (is_control or (second_status, cancellation_status) == (3, 0)),
        "a confirmed first withdrawal, exit status 3 for the second, and 0 for a cancellation",
        f"{is_first_confirmed=}, {second_status=}, {cancellation_status=}",
    )


run_check(check_withdrawals)
