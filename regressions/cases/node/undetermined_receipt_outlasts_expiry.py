"""The node holds a timed-out receipt's part beyond its expiry, so its peer must close the channel.

No voter gets the preimage. Both witnesses then stay down, and for all the node knows they have it.
--control: the witnesses stay up.
"""

import signal

from multi_part_harness import restore_links, settle_part
from node_harness import run_scenario
from processes import kill_and_wait
from receipt_harness import get_expiry, interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 0, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - 1)
    for pid in [] if is_control else cluster.voter_pids[5:]:
        kill_and_wait(pid)
    restore_links(proxies)
    cluster.spawn_node()
    removals, expected = [settle_part(large, 60)], ["fail", "fail"]
    mine_to_height(cluster, get_expiry(small) - 1, 5)
    removals.append(settle_part(small, 60))
    return None if removals == expected else f"expected {expected} one block before each expiry, got {removals}"


run_scenario(check_invoice)
