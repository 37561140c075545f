"""The child that bumps a funding is in the node's mempool, but in no miner's, and is never announced again.

Blocks are empty. The control expects only the first submission.
"""

from collections import Counter

from checks import wait_until
from ledger_faults import FaultyLedger
from node_harness import poll_until
from onchain_harness import run_check, start_funding


def check_relay(cluster, is_control):
    submission_counts = Counter()

    def count_submission(call, _):
        if call["method"] == "submitpackage":
            submission_counts.update(call["params"][0])

    def mine_empty_block():
        cluster.call_ledger("simminetransactions", [])
        cluster.wait_for_node_height()

    FaultyLedger(cluster, "node").intercept_call = count_submission
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    funding_txid = start_funding(cluster, 1_000_000).peer.funding_txid.hex()

    def count_child_submissions():
        return max((count for encoded, count in submission_counts.copy().items() if funding_txid in encoded), default=0)

    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 10})
    wait_until(lambda: mine_empty_block() or count_child_submissions(), "a child of the funding")
    expected_count = 1 if is_control else 2
    is_repeated = poll_until(lambda: mine_empty_block() or count_child_submissions() >= expected_count, 15)
    return is_repeated, f"{expected_count} submissions of the child", count_child_submissions()


run_check(check_relay)
