"""`rotation drain --wait` must exit if one voter has a `--replace` that changes its default carriers."""

from rotation_harness import Rotation, run_scenario


def check_drain_exits(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    rotation = Rotation(cluster, ["device0"])
    rotation.generate_keys()
    if not is_control:
        cluster.run_command(rotation.format_step("keygen", "device3").replace(rotation.replace_option, ""))
    rotation.prepare_switch()
    drain_name = rotation.start_step("drain", "node")
    status = cluster.wait_for_exit(drain_name, 60)
    last_line = cluster.read_last_line(drain_name)
    is_correct = status == 0 if is_control else status == 1 and "`rotation switch` has failed on" in last_line
    return is_correct, "the drain exits", f"status {status} ({last_line})"


run_scenario(check_drain_exits)
