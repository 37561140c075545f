"""A restarted node fails the large part, although it has fulfilled the small one and its own disk is intact.

Both witnesses are down during the payment. device0 is then rolled back to a snapshot, which is one faulty voter. The
node restarts after the small part's expiry height, while devices 1 and 2 are down.
--control: device0 restarts with its current disk.
"""

import shutil

from checks import wait_until
from multi_part_harness import pause_processes, send_first_parts, settle_part
from node_harness import run_scenario
from processes import kill_and_wait
from wire_htlcs import expect_removal, process_until_idle

LARGE_EXPIRY_BLOCKS, SMALL_EXPIRY_BLOCKS = 300, 200


def check_invoice(cluster, is_control):
    def start_voters(names, ready_count):
        for name in names:
            cluster.start_participant(name)

        def count_ready():
            voters = cluster.get_status()["voters"]
            return sum(voter["state"] == "ready" and voter["ledger_height"] == cluster.get_height() for voter in voters)

        wait_until(lambda: count_ready() == ready_count, f"{ready_count} ready voters")

    pids, data, snapshot = cluster.voter_pids, cluster.directory / "device0/data", cluster.directory / "snapshot"
    large, small = send_first_parts(cluster, [490_000_000, 10_000_000], LARGE_EXPIRY_BLOCKS)
    large.socket.close()
    with pause_processes(pids[:1]):
        shutil.copytree(data, snapshot)
    for pid in pids[5:]:
        kill_and_wait(pid)
    small.send_revocation()
    expect_removal(small, 0, "fulfill")
    process_until_idle(small)
    cluster.call_ledger("simmine", SMALL_EXPIRY_BLOCKS)
    start_voters(["witness0", "witness1"], 7)
    kill_and_wait(pids[0])
    if not is_control:
        shutil.rmtree(data)
        snapshot.rename(data)
    start_voters(["device0"], 7)
    for pid in pids[1:3]:
        kill_and_wait(pid)
    cluster.restart_node()
    removal = settle_part(large, 60)
    return None if removal == "fulfill" else f"expected the fulfillment of the 490,000 sat part, got {removal}"


run_scenario(check_invoice)
