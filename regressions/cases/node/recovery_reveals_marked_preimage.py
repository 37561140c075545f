"""A recovery claims a 10,000 sat part whose preimage every voter has, after the other part's timeout.

The node crashes before any claim. A watchtower polls once, and is lost. The payer closes the 490,000 sat part's channel
in time, and confirms its timeout. A recovery follows.
--control: no watchtower runs.
"""

import signal
import time

from htlc_timeout import confirm_htlc_timeout
from mark_harness import get_addition, interrupt_mark, start_watchtower
from node_harness import run_scenario
from receipt_harness import mine_to_height, mine_until_revealed, start_recovery


def check_invoice(cluster, is_control):
    large, small, _ = interrupt_mark(cluster, [490_000_000, 10_000_000], 0)
    if not is_control:
        start_watchtower(cluster)
        time.sleep(15)
        cluster.stop_last_process(signal.SIGKILL)
    mine_to_height(cluster, get_addition(large)["cltv_expiry"] - 2)
    confirm_htlc_timeout(large)
    start_recovery(cluster)
    return None if mine_until_revealed(small, 60) else "expected a claim of the 10,000 sat part, got none"


run_scenario(check_invoice)
