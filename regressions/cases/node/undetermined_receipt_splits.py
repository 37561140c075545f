"""The node fails the large part of an undetermined receipt, and then fulfills the small part.

Devices 0 to 2 get the preimage before the node crashes. The node returns one block before the large part's expiry,
while devices 0 and 1 are paused. They resume after the large part has failed.
--control: the node returns at once and no device is paused, so both parts are fulfilled.
"""

import signal

from multi_part_harness import pause_processes, restore_links, settle_part
from node_harness import run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - 1)
    restore_links(proxies)
    with pause_processes([] if is_control else cluster.voter_pids[:2]):
        cluster.spawn_node()
        large_removal = settle_part(large, 60)
    removals = [large_removal, settle_part(small, 60)]
    expected = ["fulfill" if is_control else "fail"] * 2
    return None if removals == expected else f"expected {expected}, got {removals}"


run_scenario(check_invoice)
