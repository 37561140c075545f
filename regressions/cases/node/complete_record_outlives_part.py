"""The node fulfills the small part with a preimage that K voters have, after the large part has timed out.

Devices 0 to 2 get the preimage before the node crashes. No node or watchtower runs until that timeout is confirmed.
The preimage has left, so every part that can still be claimed is.
--control: the node returns before any block is mined.
"""

import signal

from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import restore_links, settle_part
from node_harness import run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS)
        confirm_htlc_timeout(large)
    restore_links(proxies)
    cluster.spawn_node()
    removal = settle_part(small, 60)
    return None if removal == "fulfill" else f"expected fulfill for the 10,000 sat part, got {removal}"


run_scenario(check_invoice)
