"""The node must not fail the large part of a receipt whose preimage one voter of its quorum has.

Devices 0 to 2 get the preimage before the node crashes. The node returns one block before the large part's expiry,
while devices 0 and 1 are paused. It must close that channel for a claim, and fulfill the small part.
--control: the node returns at once and no device is paused, so both parts are fulfilled.
"""

import signal

from multi_part_harness import pause_processes, restore_links, settle_part
from node_harness import poll_until, run_scenario
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height
from wire_setup import get_summary

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - 1)
    restore_links(proxies)
    with pause_processes([] if is_control else cluster.voter_pids[:2]):
        cluster.spawn_node()
        if is_control:
            large_outcome = settle_part(large, 60)
        else:
            large_outcome = "close" if poll_until(lambda: get_summary(large)["close_reason"], 60) else None
    outcomes, expected = [large_outcome, settle_part(small, 60)], ["fulfill" if is_control else "close", "fulfill"]
    return None if outcomes == expected else f"expected {expected}, got {outcomes}"


run_scenario(check_invoice)
