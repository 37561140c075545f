"""`rotation drain --wait` must exit if a voter has served a later node process than that of `node.drain`.

A standby starts between the drain and the first `switch`. With --control it does not.
"""

import shutil

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario


def check_drain_exits(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    shutil.copytree(cluster.directory / "node", cluster.directory / "standby")
    cluster.assign_node_ports("standby")
    cluster.start_all()
    rotation = Rotation(cluster)
    rotation.generate_keys()
    drain_name = rotation.start_step("drain", "node")
    require_true(retry_until((rotation.get_exchange_directory("relay") / "node.drain").exists, 60), "no node.drain")
    if not is_control:
        cluster.start_participant("standby")
        require_true(cluster.wait_until_ready(), "the standby did not start")
    rotation.prepare_switch()
    status = cluster.wait_for_exit(drain_name, 60)
    last_line = cluster.read_last_line(drain_name)
    is_correct = status == 0 if is_control else status == 1 and "`rotation switch` has failed on" in last_line
    return is_correct, "the drain exits", f"status {status} ({last_line})"


run_scenario(check_drain_exits)
