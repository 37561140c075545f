"""`node/released_receipt_outlives_part`, but the blocks arrive one at a time.

At 19 blocks before the expiry, the node sends the plain preimage to four reachable voters, although it has no quorum.
--control: all blocks arrive at once, as in the existing case.
"""

import time

from checks import require_true
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import settle_part
from node_harness import pause_voters, run_scenario
from peer import PEER
from receipt_harness import find_preimage, interrupt_release, read_files

EXPIRY_BLOCKS = 24


def disconnect_peers(*channels):
    for channel in channels:
        channel.socket.close()


def check_invoice(cluster, is_control):
    large, small, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 7, disconnect_peers)
    preimage = find_preimage(cluster, large.peer.parties[PEER].updates[0]["add"]["payment_hash"])

    def list_holders():
        return [index for index in range(5) if preimage in read_files(cluster.directory / f"device{index}/data")]

    with pause_voters(cluster):
        time.sleep(8)
        print("devices with the preimage, 8 s into the outage:", list_holders())
        for block_count in [EXPIRY_BLOCKS] if is_control else [1] * EXPIRY_BLOCKS:
            cluster.call_ledger("simmine", block_count)
            time.sleep(0.7)
        print("devices with the preimage at the expiry:", list_holders())
        confirm_htlc_timeout(large)
    cluster.wait_until_node_is_ready()
    removal = settle_part(small, 60)
    require_true(removal, "the small part is unsettled")
    return (
        None if removal == "fail" else "expected a failed small part, got the preimage after the large part timed out"
    )


run_scenario(check_invoice)
