"""Without witnesses, a device that is lost during the opening of a channel must be replaceable."""

import signal
import time

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers


def check_replacement_during_opening(cluster, is_control):
    cluster.set_up(witness_count=0)
    cluster.start_all()
    peers = Peers(cluster, 3, "--no-close-on-error")
    channels = peers.open_channels(range(2))

    # The node reserves a slot, and proposes `Open` only once the peer has answered.
    peers.process.send_signal(signal.SIGSTOP)
    if not is_control:
        peer_id = cluster.try_node_call("list_channels")["Ok"][0]["peer_id"]
        cluster.spawn_process("open", f"channel open --dir node --peer-id {peer_id} --amount-sat 500000")
        time.sleep(2)
    cluster.processes["device4"].send_signal(signal.SIGSTOP)
    peers.process.send_signal(signal.SIGCONT)
    require_true(retry_until(lambda: peers.disconnect_count), "the node did not lose its quorum")

    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    names = [*rotation.prepare_switch(), rotation.start_step("drain", "node")]

    def list_statuses():
        return {cluster.processes[name].poll() for name in names}

    retry_until(lambda: any(list_statuses()) or None not in list_statuses(), 120)
    expected = "the rotation completes, and a new channel forwards"
    if list_statuses() != {0}:
        return False, expected, f"{[cluster.read_last_line(name) for name in (names[0], names[-1])]}"
    rotation.start_replacements()
    require_true(cluster.wait_until_ready() and retry_until(lambda: len(peers.connected) == 3), "no peers")
    outcome = peers.wait_for_forward(*peers.open_channels([2]), channels[0])
    return outcome == "fulfilled", expected, f"forward: {outcome}"


run_scenario(check_replacement_during_opening)
