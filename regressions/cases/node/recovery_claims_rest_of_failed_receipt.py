"""A recovery reveals an invoice's preimage for its small part, after the node has failed the large part.

Only device0 gets the preimage. The node fails both parts at the failure height, but the small part's peer is offline.
--control: no voter gets the preimage.
"""

import signal

from checks import require_true
from multi_part_harness import restore_links, settle_part
from node_harness import run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height, mine_until_revealed, start_recovery

EXPIRY_BLOCKS, FAILURE_MARGIN_BLOCKS = 24, 4


def check_recovery(cluster, is_control):
    amounts_msat, holder_count = [490_000_000, 10_000_000], 0 if is_control else 1
    large, small, proxies = interrupt_release(cluster, amounts_msat, EXPIRY_BLOCKS, 7, holder_count, kill_watchtowers)
    small.socket.close()
    mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - FAILURE_MARGIN_BLOCKS)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    cluster.spawn_node()
    require_true(settle_part(large, 60) == "fail", "the large part has not failed")
    cluster.stop_last_process(signal.SIGKILL)
    start_recovery(cluster)
    if mine_until_revealed(small, 8):
        return "expected no preimage after the 490,000 sat part has failed, got it in the claim of 10,000 sat"
    return None


run_scenario(check_recovery)
