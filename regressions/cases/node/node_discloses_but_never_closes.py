"""Without witnesses and with one device down, the node does not close for a published receipt, despite a close quorum.

Only devices 0 to 2 get the preimage. Both peers are offline, and the watchtower has crashed.
--control: no device crashes.
"""

from multi_part_harness import restore_links
from node_actions import fund_wallet, get_funding_spend
from node_harness import poll_until, run_scenario
from processes import kill_and_wait
from receipt_harness import interrupt_release, kill_watchtowers

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    fund_wallet(cluster)
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 5, 3, kill_watchtowers)
    for channel in (large, small):
        channel.socket.close()
    for pid in [] if is_control else cluster.voter_pids[4:]:
        kill_and_wait(pid)
    restore_links(proxies)
    for _ in range(EXPIRY_BLOCKS):
        cluster.call_ledger("simmine", 1)
        if poll_until(lambda: get_funding_spend(large), 3):
            return None
    return "expected a close 17 blocks before the expiry of the 490,000 sat part, got none by its expiry"


run_scenario(check_invoice, "--witnesses", 0)
