"""A funding that is in the node's mempool, but in no miner's, is never announced again.

Blocks take a transaction only from its second submission on; in the control from its first.
"""

from collections import Counter

from ledger_faults import FaultyLedger
from node_harness import poll_until
from onchain_harness import run_check, start_funding


def check_relay(cluster, is_control):
    submission_counts = Counter()

    def count_submission(call, _):
        if call["method"] == "submitpackage":
            submission_counts.update(call["params"][0])

    FaultyLedger(cluster, "node").intercept_call = count_submission
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    txid = start_funding(cluster, 1_000_000).peer.funding_txid[::-1].hex()

    def mine_relayed():
        relayed = [encoded for encoded, count in submission_counts.copy().items() if is_control or count > 1]
        cluster.call_ledger("simminetransactions", relayed)
        cluster.wait_for_node_height()
        return cluster.call_ledger("simgettransaction", txid).get("height")

    is_confirmed = poll_until(mine_relayed, 15)
    return is_confirmed, "a confirmed funding", is_confirmed


run_check(check_relay)
