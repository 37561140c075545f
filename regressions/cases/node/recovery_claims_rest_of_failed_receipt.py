"""A recovery claims an invoice's small part with a preimage that has left, after the node has failed the large part.

Only device0 gets the preimage, and it is paused when the large part's hold ends. The small part's peer is offline.
--control: no voter gets the preimage, so nothing may be claimed.
"""

import signal

from checks import require_true
from multi_part_harness import restore_links, settle_part
from node_harness import pause_voters, run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height, mine_until_revealed, start_recovery

EXPIRY_BLOCKS = 24


def check_recovery(cluster, is_control):
    amounts_msat, holder_count = [490_000_000, 10_000_000], 0 if is_control else 1
    large, small, proxies = interrupt_release(cluster, amounts_msat, EXPIRY_BLOCKS, 7, holder_count, kill_watchtowers)
    small.socket.close()
    mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - 1)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    with pause_voters(cluster, 1):
        cluster.spawn_node()
        require_true(settle_part(large, 60) == "fail", "the large part has not failed")
        cluster.stop_last_process(signal.SIGKILL)
    start_recovery(cluster)
    is_revealed = mine_until_revealed(small, 8 if is_control else 60)
    return None if is_revealed != is_control else f"expected a claim of 10,000 sat: {not is_control}, got {is_revealed}"


run_scenario(check_recovery)
