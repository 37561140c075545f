"""`node/timed_out_receipt_is_released` with a watchtower that runs during the outage: both parts must end alike.

Only device0 gets the preimage, and then that device and the node are unreachable until the large part has expired.
--control: no voter gets the preimage.
"""

from contextlib import ExitStack

from checks import require_true
from multi_part_harness import list_watchtower_pids, pause_processes, restore_links, settle_part
from node_harness import pause_voters, run_scenario
from receipt_harness import interrupt_release, mine_to_height, mine_until_revealed

EXPIRY_BLOCKS, CLOSE_MARGIN_BLOCKS = 24, 13


def check_invoice(cluster, is_control):
    watchtower_pause = ExitStack()

    # A watchtower's poll would copy the record of device0 before that device is paused.
    def pause_watchtower(*_):
        watchtower_pause.enter_context(pause_processes(list_watchtower_pids(cluster)))

    amounts_msat, holder_count = [490_000_000, 10_000_000], 0 if is_control else 1
    large, small, proxies = interrupt_release(cluster, amounts_msat, EXPIRY_BLOCKS, 5, holder_count, pause_watchtower)
    expiry_height = cluster.get_height() + EXPIRY_BLOCKS
    with pause_voters(cluster, 1):
        watchtower_pause.close()
        mine_to_height(cluster, expiry_height - CLOSE_MARGIN_BLOCKS, 6)
        if not mine_until_revealed(large, 60):
            return "expected the watchtower's claim of the 490,000 sat part, got none"
        cluster.call_ledger("simmine", expiry_height + 6 - cluster.get_height())
    restore_links(proxies)
    cluster.wait_until_node_is_ready()
    removal = settle_part(small, 60)
    require_true(removal, "the small part is unsettled")
    return None if removal == "fulfill" else "expected the fulfillment of the small part, got its failure"


run_scenario(check_invoice)
