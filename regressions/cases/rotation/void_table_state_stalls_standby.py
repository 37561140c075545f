"""A standby's rotation voids a table step that only the node has certified. A switch back must forward."""

import os
import shutil
import signal
import struct
import time
from functools import partial

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import FAIL, Peers


def is_settled(peers, channel):
    snapshot = peers.get_snapshot(channel)
    return snapshot["is_idle"] and snapshot["htlc_count"] == 0


def check_switch_back(cluster, is_control):
    cluster.set_up(0, limits="daily_spending_limit_sat = 1000000\n", slot_pool_size=4)
    shutil.copytree(cluster.directory / "node", cluster.directory / "standby")
    cluster.assign_node_ports("standby")
    cluster.start_all()
    peers = Peers(cluster, 2, "--no-close-on-error")
    channels = peers.open_channels(range(2))
    require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward")
    peer_id = cluster.try_node_call("list_channels")["Ok"][0]["peer_id"]
    payload = struct.pack("<QB", 999, FAIL).ljust(32, bytes(1)).hex()

    def format_payment():
        options = f"--payment-hash {os.urandom(32).hex()} --amount-msat 5000000 --payload {payload}"
        return f"pay --dir node --peer-id {peer_id} {options}"

    cluster.try_command(format_payment())
    for channel in channels:
        require_true(retry_until(partial(is_settled, peers, channel), 60), "an HTLC is still in flight")
    time.sleep(3)
    *others, last = cluster.voters
    if not is_control:
        # Four voters vote, and are paused before the fifth vote completes the certificate.
        cluster.processes[last].send_signal(signal.SIGSTOP)
        cluster.spawn_process("pay", format_payment())
        time.sleep(0.3)
        for name in others:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        cluster.processes[last].send_signal(signal.SIGCONT)
        time.sleep(0.3)
    for name in cluster.voters:
        cluster.stop_process(name)
    cluster.stop_process("node", signal.SIGTERM)
    for name in others:
        cluster.start_participant(name)
    cluster.start_participant("standby")
    time.sleep(2)
    rotation = Rotation(cluster, [last]).run_all_steps()
    print_log("the manifest has a step limit:", b"stpl" in (cluster.directory / "device0/manifest.bin").read_bytes())
    cluster.run_command(rotation.format_step("join", "node"))
    cluster.stop_process("standby", signal.SIGTERM)
    cluster.start_participant("node")
    cluster.wait_until_ready()
    outcome = peers.wait_for_forward(*channels, 60)
    status, _, error = cluster.try_command(format_payment())
    is_correct = outcome == "fulfilled" and "because the payee" in error
    return is_correct, "a forward, and a payment that reaches its peer", f"{outcome}, status {status} ({error.strip()})"


run_scenario(check_switch_back)
