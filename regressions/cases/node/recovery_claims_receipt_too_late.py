"""A recovery claims the small part with a minority's preimage, although the large part expires in one block.

Only device0 gets the preimage, and the node is lost.
--control: the recovery starts two blocks before that expiry.
"""

import signal

from multi_part_harness import restore_links
from node_harness import run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height, mine_until_revealed, start_recovery

EXPIRY_BLOCKS = 24


def check_recovery(cluster, is_control):
    _, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - (2 if is_control else 1))
    start_recovery(cluster)
    return None if mine_until_revealed(small, 60) else "expected a claim of the small part, got none"


run_scenario(check_recovery)
