"""The node reveals the preimage of a certified receipt after its larger part has timed out on the ledger.

Both peers are offline at the decision. No close quorum exists from then until the large part has timed out.
--control: the voters return before any block is mined.
"""

from checks import require_true
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import settle_part
from node_harness import pause_voters, run_scenario
from receipt_harness import get_expiry, interrupt_release, mine_to_height, resume_release, resume_watchtowers

EXPIRY_BLOCKS = 24


def disconnect_peers(*channels):
    for channel in channels:
        channel.socket.close()


def check_invoice(cluster, is_control):
    large, small, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 7, disconnect_peers)
    with pause_voters(cluster):
        if not is_control:
            cluster.call_ledger("simmine", EXPIRY_BLOCKS)
            confirm_htlc_timeout(large)
    resume_release(cluster)
    resume_watchtowers(cluster)
    if not is_control:
        mine_to_height(cluster, get_expiry(small) - 1)
    cluster.wait_until_node_is_ready()
    removal = settle_part(small, 60)
    require_true(removal, "the small part is unsettled")
    if is_control:
        return None if removal == settle_part(large, 60) else "expected equal outcomes of both parts"
    return (
        None if removal == "fail" else "expected a failed small part, got the preimage after the large part timed out"
    )


run_scenario(check_invoice)
