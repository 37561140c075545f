"""Without witnesses, the node fails a 490,000 sat part after a watchtower has claimed the 10,000 sat part.

The node crashes once every voter has the preimage. The payer closes the small part's channel in time. The node returns
at that part's expiry while the payer is offline. Device 4 is then paused while a watchtower starts.
--control: no device is paused.
--confirm: the claim confirms before the payer reconnects.
"""

import sys
import time

from mark_harness import get_addition, interrupt_mark, is_claim_broadcast, start_watchtower
from multi_part_harness import pause_processes, settle_part
from node_actions import get_funding_spend
from node_harness import broadcast_peer_commitment, poll_until, run_scenario
from receipt_harness import mine_to_height


def check_invoice(cluster, is_control):
    small, large, preimage = interrupt_mark(cluster, [10_000_000, 490_000_000], 0)
    broadcast_peer_commitment(small)
    mine_to_height(cluster, get_addition(small)["cltv_expiry"], 5)
    cluster.spawn_node()
    cluster.wait_for_node_height()
    # No event shows the node's verdict while the payer is offline.
    time.sleep(8)
    with pause_processes([] if is_control else cluster.voter_pids[4:5]):
        start_watchtower(cluster)
        is_revealed = poll_until(lambda: is_claim_broadcast(small, preimage), 30)
    if "--confirm" in sys.argv:
        mine_to_height(cluster, cluster.get_height() + 6, 5)
    time.sleep(12)
    removal = None if get_funding_spend(large) else settle_part(large, 30)
    print(f"{is_revealed=}, {removal=}")
    if is_revealed and removal == "fail":
        return "expected no failure of the 490,000 sat part after a claim of the other, got fail"
    return None


run_scenario(check_invoice, "--witnesses", 0)
