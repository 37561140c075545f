"""A channel that a watchtower has closed with a ballot must not block a rotation after 100 confirmations."""

import signal
import time

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

CONFIRMATION_COUNT = 1200


def check_rotation_after_ballot(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 3, "--no-close-on-error")
    incoming, closed, other = peers.open_channels(range(3))
    require_true(peers.wait_for_forward(incoming, closed) == "fulfilled", "no forward")
    peers.hold_forward(incoming, closed, 30_000, cluster.get_height() + 30)
    peers.wait_until_idle(incoming, closed)

    # The node crashes after it has proposed a merged step, and before it has the certificate.
    slow_voters = [cluster.processes[name] for name in ("device3", "device4", "witness0")]
    for process in slow_voters:
        process.send_signal(signal.SIGSTOP)
    if not is_control:
        peers.send_forward(closed, other, amount_sat=200)
    time.sleep(0.4)
    cluster.stop_process("node")
    for process in slow_voters:
        process.send_signal(signal.SIGCONT)
    time.sleep(2)

    # The held HTLC expires, so the watchtower closes the channel.
    cluster.generate_blocks(36, 4)

    def is_closed():
        return cluster.generate_blocks(1) or peers.is_funding_spent(closed)

    require_true(retry_until(is_closed, 40, 2), "the watchtower did not close the channel")
    cluster.start_participant("node")
    require_true(cluster.wait_until_ready(), "the node did not restart")
    cluster.generate_blocks(20, 2)
    cluster.generate_blocks(CONFIRMATION_COUNT, 25)
    cluster.wait_until_resolved(cluster.voters[:3])

    def list_phases():
        return {channel["channel_id"]: channel["phase"] for channel in cluster.try_node_call("list_channels")["Ok"]}

    require_true(retry_until(lambda: list_phases()[closed.hex()] == "closed", 60), "the channel did not close")

    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    switch_name = rotation.prepare_switch()[0]
    rotation.start_step("drain", "node")
    status = cluster.wait_for_exit(switch_name)
    expected = f"`rotation switch` exits with 0 after {CONFIRMATION_COUNT} confirmations of the close"
    return status == 0, expected, f"exit status {status}, {cluster.read_last_line(switch_name)}"


run_scenario(check_rotation_after_ballot)
