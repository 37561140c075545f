"""The node fulfills an invoice's small part with a preimage that has left, after the larger part has timed out.

Both witnesses miss the receipt. Only device0 gets the preimage, and then that device and the node are unreachable until
the large part has timed out on the ledger. The watchtower, which would claim both parts, is paused meanwhile.
--control: the node never sends the preimage, so the small part must fail one block before its expiry.
--no-witnesses: the cluster has five voters, which all get the receipt.
"""

import json
import sys
import time
from contextlib import ExitStack

from checks import require_true
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import list_watchtower_pids, pause_processes, restore_links, settle_part
from node_harness import pause_voters, poll_until, run_scenario
from receipt_harness import get_expiry, interrupt_release, mine_to_height, resume_release

AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 24
HAS_WITNESSES = "--no-witnesses" not in sys.argv


def list_voter_heights(cluster):
    status = json.loads(cluster.run_command("status", "--json", "--dir", cluster.directory / "watchtower"))
    return {voter["ledger_height"] for voter in status["voters"]}


def check_invoice(cluster, is_control):
    voter_counts = 5, 0 if is_control else 1
    watchtower_pause = ExitStack()

    # A watchtower's poll would copy the record of device0 to the other voters.
    def pause_watchtower(*channels):
        watchtower_pause.enter_context(pause_processes(list_watchtower_pids(cluster)))
        # A request with the preimage that was sent into the outage could arrive after it.
        for channel in channels if is_control else ():
            channel.socket.close()

    large, small, proxies = interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, *voter_counts, pause_watchtower)
    with pause_voters(cluster, 1):
        for _ in range(EXPIRY_BLOCKS):
            cluster.call_ledger("simmine", 1)
            time.sleep(0.2)
        require_true(not large.is_funding_spent(), "a watchtower read the record before the pause")
        confirm_htlc_timeout(large)
    require_true(poll_until(lambda: list_voter_heights(cluster) == {cluster.get_height()}, 60), "a voter lags")
    watchtower_pause.close()
    resume_release(cluster)
    cluster.wait_for_node_height()
    # device3 and device4 reconnect last, which fixes the quorum of the node's first read.
    restore_links(proxies[:3] + proxies[5:])
    time.sleep(15)
    restore_links(proxies)
    cluster.wait_until_node_is_ready()
    if is_control:
        mine_to_height(cluster, get_expiry(small) - 1, len(proxies))
    removal, expected = settle_part(small, 60), "fail" if is_control else "fulfill"
    return None if removal == expected else f"expected {expected} for the 10,000 sat part, got {removal}"


run_scenario(check_invoice, "--witnesses", 2 if HAS_WITNESSES else 0)
