"""A replacement that dials out must reach the current node after the node's key was replaced."""

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario


def replace_node(cluster):
    """Follows docs/operations.md#a-compromised-node, with a new address."""
    cluster.addresses["node2"] = cluster.allocate_address()
    cluster.initialize_participant("node2", "node", "--exchange public2")
    cluster.run_command(f"setup join --dir node2 --manifest device0/manifest.bin --fingerprint {cluster.fingerprint}")
    cluster.run_command("setup inherit-node-id --dir node2 --from node")
    cluster.assign_node_ports("node2")
    cluster.run_command(
        f"approval submit --dir operator {cluster.approve_admin_operation('node-key public2/node.identity')}"
    )
    for name in ("node", "device4"):
        cluster.stop_process(name)
    path = cluster.directory / "device4/config.toml"
    path.write_text(path.read_text().replace(cluster.addresses["node"], cluster.addresses["node2"]))
    cluster.start_participant("device4")
    cluster.start_participant("node2")


def check_replacement(cluster, is_control):
    cluster.set_up(dialing_voters=["device4"])
    cluster.start_all()
    if not is_control:
        replace_node(cluster)

    def is_healthy():
        return cluster.get_status()["healthy_voter_count"] == 7

    require_true(
        cluster.wait_until_ready() and retry_until(is_healthy), "not all voters are healthy before the rotation"
    )
    Rotation(cluster, ["device4"]).run_all_steps()

    is_connected, status = bool(retry_until(is_healthy, 30, 1)), cluster.get_status()
    dials_old_node = (
        not is_control and cluster.addresses["node"] in (cluster.directory / "device4/config.toml").read_text()
    )
    actual = (
        f"device4 is {status['voters'][4]['state']}, free_slot_count={status['free_slot_count']}, {dials_old_node=}"
    )
    return is_connected, "device4 connects to the node", actual


run_scenario(check_replacement)
