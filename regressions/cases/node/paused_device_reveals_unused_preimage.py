"""Without witnesses and with one device down, a watchtower claims a part after the other part's timeout.

Every voter has the preimage, so it has left.
--control: no device is paused.
"""

from htlc_timeout import confirm_htlc_timeout
from mark_harness import get_addition, interrupt_mark, is_claim_broadcast, start_watchtower
from multi_part_harness import pause_processes
from node_harness import broadcast_peer_commitment, poll_until, run_scenario
from receipt_harness import mine_to_height


def check_invoice(cluster, is_control):
    large, small, preimage = interrupt_mark(cluster, [490_000_000, 10_000_000], 0)
    mine_to_height(cluster, get_addition(large)["cltv_expiry"] - 2, 5)
    confirm_htlc_timeout(large)
    broadcast_peer_commitment(small)
    mine_to_height(cluster, cluster.get_height() + 1, 5)
    with pause_processes([] if is_control else cluster.voter_pids[4:5]):
        start_watchtower(cluster)
        is_revealed = poll_until(lambda: is_claim_broadcast(small, preimage), 40)
    return None if is_revealed else "expected a claim of the 10,000 sat part, got none"


run_scenario(check_invoice, "--witnesses", 0)
