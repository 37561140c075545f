"""A voter that dials only the node, and is down while the node's key is replaced, must rejoin.

With --control the voter runs during the amendment.
"""

import re

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario


def check_rejoin(cluster, is_control):
    cluster.set_up(dialing_voters=["device4"], slot_pool_size=4)
    config_path = cluster.directory / "device4/config.toml"
    node_address = cluster.addresses["node"]
    config, count = re.subn(r"(?m)^dial = \[[^]]*\]", f'dial = ["{node_address}"]', config_path.read_text())
    require_true(count == 1, "device4 has no dial list")
    cluster.start_all()
    if not is_control:
        cluster.stop_process("device4")
        config_path.write_text(config)

    cluster.addresses["node-new"] = node_address
    cluster.initialize_participant("node-new", "node", "--exchange public-new")
    cluster.run_command(f"setup join --dir node-new --manifest public/manifest.bin --fingerprint {cluster.fingerprint}")
    cluster.assign_node_ports("node-new")
    cluster.run_command(
        f"approval submit --dir operator {cluster.approve_admin_operation('node-key public-new/node.identity')}"
    )
    cluster.stop_process("node")
    cluster.start_participant("node-new")
    if not is_control:
        cluster.start_participant("device4")

    def get_state():
        return cluster.get_status("node-new")["voters"][4]["state"]

    is_voting = retry_until(lambda: get_state() in ("ready", "slow"), 60, 0.5)
    return bool(is_voting), "device4 ready within 60 s", f"device4 {get_state()}"


run_scenario(check_rejoin)
