"""Once step 6 of the upgrade in CHANGELOG.md holds, a standby must not pay a hash that the old release has paid.

By default it checks only that `status` is unhealthy while the node does not answer, as during its start.
With --upgrade the node dies as soon as `status` prints its healthy line. A move of the allowance table then stands in
for the day after which the old payments' charges lapse. That needs LNQUORUM_OLD_BIN.
With --control the node answers, or dies 10 s later.
"""

import json
import re
import signal
import socket
import struct
import sys
import time

from case_result import print_log
from checks import require_true
from deployment import BINARY_DIRECTORY, retry_until
from operator_harness import list_channels, select_old_release
from rotation_harness import run_scenario
from sim_peers import FULFILL, Peers, derive_hash

PAYMENT_COUNT, PEER_COUNT, REPEAT_COUNT, AMOUNT_MSAT = 8000, 12, 24, 500_000


def send_payments(cluster, requests):
    """Sends `requests` to the control socket, with at most PEER_COUNT pending, and returns the results."""
    directory, results, sent_count = cluster.directory / cluster.node_name, [], 0
    port = int(re.search(r'control_listen = ".*:(\d+)', (directory / "config.toml").read_text())[1])
    with socket.create_connection(("127.0.0.1", port), 100) as connection, connection.makefile() as lines:
        connection.sendall((directory / "control.token").read_text().strip().encode() + b"\n")
        while len(results) < len(requests):
            while sent_count < min(len(requests), len(results) + PEER_COUNT):
                connection.sendall(
                    json.dumps({"id": sent_count + 1, "request": {"pay": requests[sent_count]}}).encode() + b"\n"
                )
                sent_count += 1
            results.append(json.loads(lines.readline())["response"]["result"])
    return results


def check_old_payments(cluster, is_control):
    def start_standby():
        cluster.start_participant("node2")
        require_true(cluster.wait_until_ready(), "node2 did not start")
        require_true(
            retry_until(lambda: all(row["is_usable"] for row in list_channels(cluster).values()), 60),
            "unusable channels",
        )

    select_old_release(cluster, limits="daily_spending_limit_sat = 100000000\n")
    cluster.run_command("setup backup --dir node --output node.backup")
    cluster.run_command("setup restore --dir node2 --backup node.backup")
    cluster.assign_node_ports("node2")
    cluster.start_all()
    peers = Peers(cluster, PEER_COUNT)
    peers.open_channels(range(PEER_COUNT))
    peer_ids = [row["peer_id"] for row in list_channels(cluster).values()]
    requests = [
        dict(
            peer_id=peer_ids[index % PEER_COUNT],
            payment_hash=derive_hash(index),
            amount_msat=AMOUNT_MSAT,
            payload=struct.pack("<QB", index, FULFILL).ljust(32, b"\0").hex(),
        )
        for index in range(1, PAYMENT_COUNT + 1)
    ]
    errors = [result for result in send_payments(cluster, requests) if "Ok" not in result]
    require_true(not errors, f"payments failed on the old release: {errors[:1]}")

    time.sleep(3)
    for name in ["node", "watchtower", *cluster.voters]:
        cluster.stop_process(name, signal.SIGTERM)
    cluster.binary_directory = BINARY_DIRECTORY
    for name in cluster.voters:
        cluster.start_participant(name)
    cluster.start_participant("node")
    cluster.start_participant("watchtower")
    healthy_line = "The cluster can forward, close and punish."
    require_true(
        retry_until(lambda: cluster.try_command("status --dir node")[1].startswith(healthy_line), 90, 0.02), "no step 6"
    )
    print_log("step 6 holds")
    time.sleep(10 * is_control)
    cluster.stop_process("node")
    print_log("last line of the node's log:", cluster.read_last_line("node"))

    start_standby()
    slot = cluster.run_command("channel reserve --dir node2").strip()
    cluster.run_logged(
        "approval submit --dir operator " + str(cluster.approve_admin_operation(f"limits allowance_slot={slot}"))
    )
    cluster.stop_process("node2", signal.SIGTERM)
    start_standby()
    results = send_payments(cluster, requests[-REPEAT_COUNT:])
    print_log("first result:", results[0])
    repeated_ids = range(PAYMENT_COUNT - REPEAT_COUNT + 1, PAYMENT_COUNT + 1)
    time.sleep(1)
    duplicate_count = sum(peers.changes[payment_id].count(("outgoing", "fulfilled")) > 1 for payment_id in repeated_ids)
    return duplicate_count == 0, "no hash is paid twice", f"{duplicate_count} of {REPEAT_COUNT} hashes are paid twice"


def check_unresponsive_node(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    require_true(retry_until(lambda: not cluster.get_status()["problems"], 60), "the status has problems")
    if not is_control:
        cluster.processes["node"].send_signal(signal.SIGSTOP)
    codes = [problem["code"] for problem in cluster.get_status()["problems"]]
    cluster.processes["node"].send_signal(signal.SIGCONT)
    return bool(codes) != is_control, "a problem only while the node does not answer", f"the problems {codes}"


run_scenario(check_old_payments if "--upgrade" in sys.argv else check_unresponsive_node)
