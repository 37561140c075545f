"""`node/released_receipt_outlives_part`, but the blocks arrive one at a time.

The node must not send the plain preimage to four reachable voters, on which it cannot store the certificate.
--control: all blocks arrive at once, as in the existing case.
"""

import time

from checks import require_true
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import settle_part
from node_harness import pause_voters, run_scenario
from peer import PEER
from receipt_harness import (
    find_preimage,
    get_expiry,
    interrupt_release,
    mine_to_height,
    read_files,
    resume_release,
    resume_watchtowers,
)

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
        # The attempt that stored the certificate before the outage waits 10 s for the ledger.
        time.sleep(11)
        resume_release(cluster)
        resume_watchtowers(cluster)
        for block_count in [EXPIRY_BLOCKS] if is_control else [1] * EXPIRY_BLOCKS:
            cluster.call_ledger("simmine", block_count)
            time.sleep(0.7)
        require_true(not list_holders(), f"expected no device with the preimage, got {list_holders()}")
        confirm_htlc_timeout(large)
    mine_to_height(cluster, get_expiry(small) - 1)
    cluster.wait_until_node_is_ready()
    removal = settle_part(small, 60)
    require_true(removal, "the small part is unsettled")
    return (
        None if removal == "fail" else "expected a failed small part, got the preimage after the large part timed out"
    )


run_scenario(check_invoice)
