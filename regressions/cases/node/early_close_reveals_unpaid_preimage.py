"""The node fulfills a 10,000 sat part whose preimage has left, after the 490,000 sat part has timed out on the ledger.

Devices 0 to 2 get the preimage before the node crashes. The payer's close confirms one block before the large part's
expiry. No node or watchtower runs until its timeout is confirmed.
--control: the close confirms after that expiry.
"""

import signal

from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import restore_links, settle_part
from node_harness import run_scenario
from peer import PEER
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    expiry = large.peer.parties[PEER].updates[0]["add"]["cltv_expiry"]
    mine_to_height(cluster, expiry if is_control else expiry - 2)
    confirm_htlc_timeout(large)
    restore_links(proxies)
    cluster.spawn_node()
    removal = settle_part(small, 60)
    return None if removal == "fulfill" else f"expected fulfill for the 10,000 sat part, got {removal}"


run_scenario(check_invoice)
