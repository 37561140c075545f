"""After a voter's rebuild, the rest of a receipt is still settled with a minority's record, although a part has failed.

Devices 0 and 1 get the preimage before the node crashes. They are paused when the large part's hold ends, and the small
part's peer is offline. Device 2 then loses its `data` and is rebuilt, and the node restarts.
--ledger: the node does not restart, and the small part's peer stays offline.
--control: device 2 restarts with its `data`.
"""

import shutil
import signal
import sys

from checks import require_true, wait_until
from multi_part_harness import restore_links, settle_part
from node_harness import pause_voters, run_scenario
from peer import PEER
from processes import kill_and_wait
from receipt_harness import interrupt_release, kill_watchtowers, mine_to_height, mine_until_revealed

EXPIRY_BLOCKS, CLOSE_MARGIN_BLOCKS = 24, 13


def check_invoice(cluster, is_control):
    large, small, proxies = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 2, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    mine_to_height(cluster, cluster.get_height() + EXPIRY_BLOCKS - 1)
    restore_links(proxies)
    with pause_voters(cluster, 2):
        cluster.spawn_node()
        node_process = cluster.get_last_process()
        require_true(settle_part(large, 60) == "fail", "the large part has not failed")
    kill_and_wait(cluster.voter_pids[2])
    if not is_control:
        shutil.rmtree(cluster.directory / "device2/data")
    cluster.start_process("voter", "--dir", cluster.directory / "device2")
    wait_until(lambda: cluster.get_status()["healthy_voter_count"] == 7, "seven healthy voters", 60)
    if "--ledger" in sys.argv:
        cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
        mine_to_height(cluster, small.peer.parties[PEER].updates[0]["add"]["cltv_expiry"] - CLOSE_MARGIN_BLOCKS)
        return None if mine_until_revealed(small, 60) else "expected a claim of the 10,000 sat part, got none"
    node_process.kill()
    node_process.wait()
    cluster.spawn_node()
    removal = settle_part(small, 60)
    return None if removal == "fulfill" else f"expected fulfill for the 10,000 sat part, got {removal}"


run_scenario(check_invoice)
