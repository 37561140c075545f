"""A `rotation drain --wait` that is killed while the voters switch must finish the rotation when it is repeated."""

import signal

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers


def check_repeated_drain(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward before the rotation")
    rotation = Rotation(cluster)
    rotation.generate_keys()

    # witness1 starts its `switch` last, so that the rotation cannot complete before the kill.
    names = [rotation.start_step("switch", name) for name in cluster.voters[:-1]]
    names.append(rotation.start_step("join", "watchtower"))
    drain_name = rotation.start_step("drain", "node")

    def count_seals():
        return len(list(rotation.get_exchange_directory("relay").glob("*.seal")))

    require_true(retry_until(lambda: count_seals() == 6), "no seals")
    if not is_control:
        cluster.processes[drain_name].send_signal(signal.SIGSTOP)
    rotation.wait_for_steps([*names, rotation.start_step("switch", cluster.voters[-1])])
    if not is_control:
        cluster.stop_process(drain_name)
        rotation.start_step("drain", "node", "--timeout-s 30")

    status = cluster.wait_for_exit(drain_name, 80)
    outcome = peers.wait_for_forward(*channels, timeout_s=30)
    actual = f"exit status {status} ({cluster.read_last_line(drain_name)}), forward: {outcome}"
    return (status, outcome) == (0, "fulfilled"), "`drain` exits with 0, and the node forwards", actual


run_scenario(check_repeated_drain)
