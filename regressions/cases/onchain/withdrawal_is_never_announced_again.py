"""A withdrawal that is in the local mempool, but in no miner's, must be announced again.

`submitpackage` does not add a transaction to bitcoind's unbroadcast set, so bitcoind announces it once, even with
no peer connected. With --control blocks take a transaction from its first submission on.
"""

from deployment import DESTINATION, decode_address
from ledger_faults import FaultyLedger
from node_harness import poll_until
from onchain_harness import run_check
from relay_harness import LossyRelay

AMOUNT_SAT = 700_000


def check_relay(cluster, is_control):
    relay = LossyRelay(cluster, is_control)
    FaultyLedger(cluster, "node").intercept_call = relay.count_submission
    cluster.start_node()

    def check_payment(prepare_withdrawal, prepare_block):
        """Returns whether a withdrawal is paid. Both arguments get the function that runs its command."""
        cluster.fund_script(cluster.get_account_script(), 1_000_000)
        cluster.mine_blocks(3)
        cluster.wait_for_voters()
        expected_sat = cluster.call_ledger("simgetbalance", decode_address(DESTINATION)) + AMOUNT_SAT
        path = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", AMOUNT_SAT)

        def run_withdrawal():
            cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", path)

        def mine_block():
            prepare_block(run_withdrawal)
            relay.mine_relayed()
            return cluster.call_ledger("simgetbalance", decode_address(DESTINATION)) == expected_sat

        prepare_withdrawal(run_withdrawal)
        return bool(poll_until(mine_block, 15))

    def withdraw_with_node(run_withdrawal):
        cluster.wait_for_node_height()
        run_withdrawal()

    def withdraw_without_node(run_withdrawal):
        cluster.kill_participant("node")
        run_withdrawal()

    def withdraw_before_start(run_withdrawal):
        run_withdrawal()
        cluster.start_node()

    results = {
        "running node": check_payment(withdraw_with_node, lambda _: cluster.wait_for_node_height()),
        "repeated command": check_payment(withdraw_without_node, lambda run_withdrawal: run_withdrawal()),
        "started node": check_payment(withdraw_before_start, lambda _: cluster.wait_for_node_height()),
    }
    return all(results.values()), "each withdrawal is paid", results


run_check(check_relay)
