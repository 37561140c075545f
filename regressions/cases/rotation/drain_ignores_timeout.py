"""A step that gets no certificate, on a channel that the peer has closed, must not block `rotation drain`."""

import time

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

DRAIN_TIMEOUT_S, WAIT_S = 10, 90


def check_drain_timeout(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 4, "--no-close-on-error")
    all_channels = peers.open_channels(range(4))
    channels, other_channels = all_channels[:2], all_channels[2:]
    behavior_path = cluster.directory / "behavior.json"

    def set_behavior(behavior):
        return behavior_path.write_text("null" if is_control else behavior)

    # device4 reports a wrong term of group {2, 3, 4} while the two other members are down, and then votes for it.
    set_behavior('"wrong_point"')
    cluster.stop_process("device4")
    cluster.spawn_process("device4", "sim-voter --dir device4 --behavior-file behavior.json")
    require_true(retry_until(lambda: cluster.read_log("device4").count("caught up") == 2), "device4 did not start")
    for name in ("device2", "device3"):
        cluster.stop_process(name)
    for _ in range(6):
        if peers.wait_for_outcome(peers.send_forward(*channels, amount_sat=200), 3) is None:
            break
    set_behavior('"false_ack"')
    time.sleep(3)
    set_behavior("null")
    time.sleep(1)

    # The peers close both channels, one of which has a step that the other devices will refuse.
    for channel in channels:
        peers.send_action(channel, bytes([4, 0]))
    require_true(retry_until(lambda: len(peers.transactions) == 2), f"the peers did not close: {peers.errors}")
    cluster.generate_blocks(6)
    for name in ("device2", "device3"):
        cluster.start_participant(name)
    time.sleep(4)
    cluster.generate_blocks(300, 25)
    cluster.wait_until_resolved(cluster.voters[:3], 2)
    require_true(peers.wait_for_forward(*other_channels) == "fulfilled", "no forward before the rotation")

    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    names = [*rotation.prepare_switch(), rotation.start_step("drain", "node", f"--timeout-s {DRAIN_TIMEOUT_S}")]

    def list_statuses():
        return {cluster.processes[name].poll() for name in names}

    retry_until(lambda: any(list_statuses()) or None not in list_statuses(), WAIT_S)
    statuses, last_lines = list_statuses(), [cluster.read_last_line(name) for name in (names[0], names[-1])]
    outcome = peers.wait_for_forward(*other_channels, timeout_s=60) if statuses == {0} else None
    expected = f"the rotation completes within {WAIT_S} s, and the node forwards"
    return outcome == "fulfilled", expected, f"exit statuses {statuses} ({last_lines}), forward: {outcome}"


run_scenario(check_drain_timeout)
