"""One deposit must become fee outputs that back forwards, and all of it less the fees must be withdrawable.

The history must account for each maintenance transaction.
"""

import json

from case_result import print_log
from deployment import DESTINATION, retry_until, run_check
from sim_peers import Peers

DEPOSIT_SAT = 11_000_000
MAX_FEE_SAT = 60_000


def mine_until(cluster, is_expected, max_block_count=20):
    """Mines until `is_expected` holds for the fee reserve's figures in `status`, and returns whether it does."""
    for _ in range(max_block_count):
        if retry_until(lambda: is_expected(cluster.get_status()["fee_reserve"]), 1):
            return True
        cluster.generate_blocks(1)
    print_log(cluster.run_command("status --dir node"))
    return False


def sum_history_sat(cluster):
    """Returns the sum of the fee reserve's entries, and that of their fees."""
    entries = json.loads(cluster.run_command("history --dir node --json"))
    entries = [entry for entry in entries if entry["account"] == "fee_reserve"]
    return [sum(entry[key] for entry in entries) // 1000 for key in ("amount_msat", "fee_msat")]


def check_withdrawal(cluster, is_control):
    cluster.start_funded(wallet_outputs=(), reserve_outputs=(), has_fee_outputs=False)
    cluster.fund_outputs(cluster.reserve_address, [DEPOSIT_SAT])
    if not mine_until(cluster, lambda reserve: reserve["free_sat"] == 10_000_000):
        return False, "free fee outputs of fee_reserve_sat", cluster.get_status()["fee_reserve"]
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(0, 5_000_000, 0), (1, 5_000_000, 2_000_000)])
    assert peers.run_forward(incoming, outgoing, 30_000) == "fulfilled"
    payment_id = peers.hold_forward(incoming, outgoing, 1_000_000, cluster.get_height() + 100)

    cluster.submit_admin_operation("limits fee_reserve_sat=0")
    if not mine_until(cluster, lambda reserve: reserve["balance_sat"] - reserve["pool_sat"] == 2 * 512_000):
        return False, "only the held forward's budgets remain", cluster.get_status()["fee_reserve"]
    peers.resolve_htlc(outgoing, payment_id)
    assert peers.wait_for_outcome(payment_id) == "fulfilled"
    if not mine_until(cluster, lambda reserve: reserve["balance_sat"] == reserve["pool_sat"]):
        return False, "all fee outputs return to the pool", cluster.get_status()["fee_reserve"]

    path = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all --fee-reserve")
    cluster.run_logged(f"wallet withdraw --dir node --approval {path}")
    assert mine_until(cluster, lambda reserve: reserve["balance_sat"] == 0)
    cluster.generate_blocks(3)
    fee_sat = DEPOSIT_SAT - cluster.get_balance(DESTINATION)
    retry_until(lambda: sum_history_sat(cluster) == [0, -fee_sat])
    return (
        fee_sat <= MAX_FEE_SAT and sum_history_sat(cluster) == [0, -fee_sat],
        "the destination gets the deposit less the fees, and the history has those",
        f"fees of {fee_sat} sat, and a history with the balance and fees {sum_history_sat(cluster)}",
    )


run_check(check_withdrawal)
