"""Only the replacement has signed when all commands stop. The documented remedy must complete the rotation."""

import signal

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers


def run_attempt(cluster, rotation):
    """Runs steps 4 and 5, and returns the last line of each command that has not exited with 0."""
    log_sizes = {name: len(cluster.read_log(name)) for name in cluster.processes}
    names = rotation.prepare_switch()
    retry_until(lambda: all(len(cluster.read_log(name)) > log_sizes.get(name, 0) for name in names))
    names.append(rotation.start_step("drain", "node"))
    processes = [cluster.processes[name] for name in names]
    retry_until(lambda: any(p.poll() for p in processes) or all(p.poll() == 0 for p in processes), 60)
    errors = {name: cluster.read_last_line(name) for name in names if cluster.processes[name].poll() != 0}
    print_log(errors)
    for process in processes:
        process.terminate()
        process.wait()
    return errors


def check_repetition(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    rotation = Rotation(cluster, ["device4"], has_relay=False)
    rotation.generate_keys()
    drain_path = rotation.get_exchange_directory("node") / "node.drain"
    drain_name = rotation.start_step("drain", "node")
    require_true(retry_until(drain_path.exists, 60), "no node.drain")
    # Two rounds of files. The replacement publishes the last share points, and so signs first.
    first_round = ["device4", "device0", "device1", "device2", "device3", "witness0", "witness1"]
    for name in first_round + cluster.voters[: 4 if is_control else 5]:
        cluster.try_command(f"rotation switch --dir {name} {rotation.format_exchange(name)}")
    print_log("signatures:", [path.name for path in drain_path.parent.glob("*-*.signature")])
    cluster.stop_process(drain_name, signal.SIGTERM)
    cluster.stop_process("node")
    cluster.start_participant("node")
    require_true(cluster.wait_until_ready(), "the node did not start")
    require_true(peers.wait_for_forward(*channels, 60) == "fulfilled", "no forward")
    for _ in range(3):
        drain_path.unlink(missing_ok=True)
        if not (errors := run_attempt(cluster, rotation)):
            break
    return not errors, "a complete rotation", next(iter(errors.values()), "a complete rotation")


run_scenario(check_repetition)
