"""Without witnesses and with one device down, the node does not close for a released receipt, despite a close quorum.

Both peers are offline, and the watchtower has crashed.
--control: no device crashes.
"""

from cluster import Cluster
from multi_part_harness import list_watchtower_pids
from node_actions import fund_wallet, get_funding_spend
from node_harness import poll_until, run_scenario
from processes import kill_and_wait
from receipt_harness import interrupt_release

EXPIRY_BLOCKS = 24
start_process = Cluster.start_process


def start_process_without_witnesses(cluster, *arguments):
    return start_process(cluster, *arguments, *(("--witnesses", 0) if arguments[0] == "cluster" else ()))


def disconnect_peers(*channels):
    for channel in channels:
        channel.socket.close()


def check_invoice(cluster, is_control):
    fund_wallet(cluster)
    large, _, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 5, 5, disconnect_peers)
    for pid in list_watchtower_pids(cluster) + ([] if is_control else cluster.voter_pids[4:]):
        kill_and_wait(pid)
    for _ in range(EXPIRY_BLOCKS):
        cluster.call_ledger("simmine", 1)
        if poll_until(lambda: get_funding_spend(large), 3):
            return None
    return "expected a close 17 blocks before the expiry of the 490,000 sat part, got none by its expiry"


Cluster.start_process = start_process_without_witnesses
run_scenario(check_invoice)
