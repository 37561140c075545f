"""A sweep that is in the node's mempool, but in no miner's, is never announced again.

bitcoind announces a transaction again only if it is submitted again. Blocks take a transaction only from its second
submission on; in the control from its first. Both watchtowers are stopped before the close.
"""

import time
from collections import Counter

from checks import wait_until
from ledger_faults import FaultyLedger
from onchain_harness import WATCHTOWER_NAMES, open_channels, run_check


def check_relay(cluster, is_control):
    submission_counts = Counter()

    def count_submission(call, _):
        if call["method"] == "submitpackage":
            submission_counts.update(call["params"][0])

    FaultyLedger(cluster, "node").intercept_call = count_submission
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    for name in WATCHTOWER_NAMES:
        cluster.kill_participant(name)
    channel.mine_commitment()
    wait_until(lambda: submission_counts, "a sweep")
    script = cluster.get_account_script().hex()
    for _ in range(30):
        relayed = [encoded for encoded, count in submission_counts.copy().items() if is_control or count > 1]
        cluster.call_ledger("simminetransactions", relayed)
        if swept_sat := cluster.call_ledger("simgetbalance", script):
            break
        cluster.wait_for_node_height()
        time.sleep(0.2)
    return swept_sat > 390_000, "a confirmed sweep", f"{swept_sat} sat"


run_check(check_relay)
