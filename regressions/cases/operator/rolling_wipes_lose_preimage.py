"""Rebuilding one voter after another, each until `status` shows it complete, loses a released preimage.

The watchtower's long poll interval only removes the race. With --control the voters restart with their disks.
"""

import json
import shutil
import struct

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario
from sim_peers import Peers

LARGE_PART_SAT, SMALL_PART_SAT = 400_000, 20_000
LARGE_PART_ID, SMALL_PART_ID = 100, 101


def check_rolling_wipes(cluster, is_control):
    def send_part(channel, payment_id, amount_sat):
        terms = struct.pack("<QIB", amount_sat * 1000, cluster.get_height() + 150, 0)
        peers.send_action(channel, struct.pack("<BQB", 0, payment_id, 1) + payment_hash + terms)

    def are_voters_complete():
        voters = cluster.get_status()["voters"]
        return all(voter["state"] == "ready" and not voter["history"]["missing_count"] for voter in voters)

    cluster.set_up(slot_pool_size=4)
    for name in cluster.voters:
        cluster.start_participant(name)
    cluster.spawn_process("watchtower", "watchtower --dir watchtower --poll-interval-s 280")
    cluster.start_participant("node")
    require_true(retry_until(lambda: cluster.generate_blocks(1) or cluster.wait_until_ready(2), 60), "no start")
    peers = Peers(cluster, 2)
    large, small = peers.open_channels([0, 1])
    invoice = cluster.run_command(f"invoice --dir node --amount-msat {(LARGE_PART_SAT + SMALL_PART_SAT) * 1000}")
    payment_hash = bytes.fromhex(json.loads(invoice)["payment_hash"])
    send_part(large, LARGE_PART_ID, LARGE_PART_SAT)
    require_true(retry_until(lambda: peers.changes[LARGE_PART_ID]), "no first part")
    # A later HTLC's failure proves that the node has processed the first part.
    require_true(peers.wait_for_outcome(peers.send_forward(large, bytes(32))) == "failed", "no failed forward")
    peers.set_offline(0)
    require_true(retry_until(lambda: 0 not in peers.connected), "peer 0 is still connected")
    send_part(small, SMALL_PART_ID, SMALL_PART_SAT)
    require_true(peers.wait_for_outcome(SMALL_PART_ID) == "fulfilled", "the small part was not fulfilled")

    for name in cluster.voters:
        cluster.stop_process(name)
        if not is_control:
            shutil.rmtree(cluster.directory / name / "data")
        cluster.start_participant(name)
        require_true(retry_until(are_voters_complete, 60), f"{name} did not catch up")

    # A failover: the second host has no data.
    cluster.stop_process("node")
    shutil.rmtree(cluster.directory / "node/data")
    cluster.start_participant("node")
    peers.set_offline(0, False)
    outcome = peers.wait_for_outcome(LARGE_PART_ID, 60)
    return outcome == "fulfilled", f"the part of {LARGE_PART_SAT} sat is fulfilled", outcome


run_scenario(check_rolling_wipes)
