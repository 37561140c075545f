"""`rotation drain --wait` must exit, and the node resume, once `rotation switch` has refused the seals."""

from checks import require_true
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers


def check_drain_exits(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    rotation = Rotation(cluster, ["device4"])
    rotation.generate_keys()
    if not is_control:
        # The seals then differ in `--replace`.
        cluster.run_command(rotation.format_step("keygen", "device3", "--replace witness1"))
    names = rotation.prepare_switch()
    drain_name = rotation.start_step("drain", "node")
    require_true(cluster.wait_for_exit(names[0]) == int(not is_control), cluster.read_last_line(names[0]))
    status = cluster.wait_for_exit(drain_name, 20)
    outcome = peers.wait_for_forward(*channels, 60) if status is not None else None
    actual = f"status {status} ({cluster.read_last_line(drain_name)}), forward: {outcome}"
    is_correct = status == int(not is_control) and outcome == "fulfilled"
    if not is_control:
        is_correct = is_correct and "`rotation switch` has failed on" in actual
    return is_correct, "the drain exits, and the node forwards", actual


run_scenario(check_drain_exits)
