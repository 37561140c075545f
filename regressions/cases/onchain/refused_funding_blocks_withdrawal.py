"""A funding that the devices do not sign keeps its inputs reserved after `channel close --force`.

An amendment makes the terms unsignable, as a hostile node's can be. --control: the node is stopped for the withdrawal.
"""

from node_harness import poll_until, run_node_command
from onchain_harness import run_check, start_funding

EXTERNAL_ADDRESS = "bcrt1pdh9l7plkxrfldm4l37tpmqy4scv670hlh8wryr37jtf8kf2qyhksh4m65s"


def check_withdrawal(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--amount-sat", 100_000)
    channel = start_funding(cluster, 1_000_000)
    cluster.amend_limits("anchor_reserve_sat=2500000")
    cluster.call_ledger("simevict", channel.peer.funding_txid[::-1].hex())
    # A running node would restore the transaction that it has signed.
    cluster.restart_node()

    def run_withdrawal():
        return run_node_command(cluster, "wallet", "withdraw", "--approval", approval)[0]

    reserved_status = run_withdrawal()
    print(run_node_command(cluster, "channel", "close", "--force", channel.channel_id.hex()))
    cluster.mine_and_wait(1)
    if is_control:
        cluster.kill_participant("node")
    actual = (reserved_status, poll_until(lambda: run_withdrawal() == 0, 30))
    return actual == (3, True), "exit status 3, and 0 after the force close", actual


run_check(check_withdrawal)
