"""A node that is stopped with SIGTERM under load loses the statements of the commitments that it signs last.

If a sign check fails after the restart, here because the fee estimate has risen, those channels stall and are force
closed. With --control the peers pause before the stop: commitments are pending, but none is signed during the
shutdown. With --upgrade the previous release is stopped and the new one started, once, at a constant estimate."""

import random
import signal
import sys
import time

from case_result import print_log
from deployment import BINARY_DIRECTORY, VOTERS, retry_until, run_check
from sim_peers import Peers

IS_UPGRADE = "--upgrade" in sys.argv
CHANNEL_COUNT, MAX_PENDING_COUNT, MAX_RESTART_COUNT = 60, 100, 1 if IS_UPGRADE else 8
AMOUNT_SAT, EXPIRY_BLOCKS = 30_000, 40
HIGH_ESTIMATE = {"estimate_sat_per_vb": 60}
STALL_TIMEOUT_S = 60


def check_restarts(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, CHANNEL_COUNT)
    channels = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(CHANNEL_COUNT)])

    def count_pending():
        return peers.payment_count - len(peers.outcomes)

    for restart_count in range(1, MAX_RESTART_COUNT + 1):
        cluster.call_ledger("simsetbehavior", HIGH_ESTIMATE if IS_UPGRADE else {})
        cluster.generate_blocks(1, 1, 1)
        height, deadline = cluster.get_height(), time.time() + 2
        while time.time() < deadline:
            if count_pending() < MAX_PENDING_COUNT:
                peers.send_forward(*random.sample(channels, 2), AMOUNT_SAT, expiry_height=height + EXPIRY_BLOCKS)
            time.sleep(0.002)
        if is_control:
            peers.process.send_signal(signal.SIGSTOP)
            time.sleep(0.8)
        groups = [["node"], cluster.watchtowers, VOTERS] if IS_UPGRADE else [["node"]]
        node = cluster.processes["node"]
        for names in groups:
            cluster.stop_processes(names)
        assert node.returncode == 0
        peers.process.send_signal(signal.SIGCONT)
        cluster.call_ledger("simsetbehavior", HIGH_ESTIMATE)
        cluster.generate_blocks(1, 1, 1)
        cluster.binary_directory = BINARY_DIRECTORY
        cluster.start_participants(VOTERS + ["node"] + cluster.watchtowers if IS_UPGRADE else ["node"])
        retry_until(lambda: count_pending() == 0, STALL_TIMEOUT_S)
        print_log(f"restart {restart_count}: {count_pending()} of {peers.payment_count} forwards are pending")
        if count_pending():
            break

    pending_count = count_pending()
    cluster.generate_blocks(EXPIRY_BLOCKS + 8, 1, 0.1)
    time.sleep(3)
    reasons = [row["close_reason"] for row in cluster.list_channels() if row["phase"] != "ready"]
    return (
        pending_count == 0 and not reasons,
        "after each clean restart, every forward ends and every channel stays open",
        f"{pending_count} forwards pending {STALL_TIMEOUT_S} s after restart {restart_count}, then {len(reasons)} "
        f"channels force closed {set(reasons) or ''}",
    )


run_check(
    check_restarts, **({"binary_variable": "LNQUORUM_OLD_BIN", "watchtowers": ["watchtower"]} if IS_UPGRADE else {})
)
