"""A recovery claims an invoice's small part with a preimage that has left, after the large part has timed out.

Only device0 gets the preimage, and the node is lost. All seven voters are reachable during the recovery.
--control: no voter gets the preimage, so nothing may be claimed.
"""

import os
import signal

from checks import wait_until
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import list_watchtower_pids, restore_links
from node_harness import run_scenario
from receipt_harness import interrupt_release, mine_until_revealed

DESTINATION = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 24


def start_recovery(cluster):
    rescue, plan = cluster.freeze_devices((0, 1, 2)), cluster.approve_plan((0, 1, 2), DESTINATION)
    cluster.start_process("recover", "sweep", "--dir", rescue, "--plan", plan, "--slot-count", 100)


def check_recovery(cluster, is_control):
    # A watchtower's poll would copy the record of device0 to the other voters.
    def kill_watchtowers(*_):
        for pid in list_watchtower_pids(cluster):
            os.kill(pid, signal.SIGKILL)

    voter_counts = (7, 0 if is_control else 1)
    large, small, proxies = interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, *voter_counts, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    cluster.call_ledger("simmine", EXPIRY_BLOCKS)
    confirm_htlc_timeout(large)

    def list_voter_heights():
        return {voter["ledger_height"] for voter in cluster.get_status()["voters"]}

    wait_until(lambda: list_voter_heights() == {cluster.get_height()}, "current ledger views")
    start_recovery(cluster)
    is_revealed = mine_until_revealed(small, 20 if is_control else 60)
    return None if is_revealed != is_control else f"expected a claim of 10,000 sat: {not is_control}, got {is_revealed}"


run_scenario(check_recovery)
