"""A voter that lost its disk never rejoins once the node's and the watchtower's keys were replaced.

With --control the original watchtower stays.
"""

import shutil
import time

from deployment import retry_until, run_check

LIFETIME_S = 20


def check_rebuild(cluster, is_control):
    cluster.start_funded()
    # docs/operations.md, "A compromised node"
    node_identity = cluster.add_coordinator("node-new", "node")
    cluster.assign_node_ports("node-new")
    cluster.run_command("setup restore --dir old-node --backup node.backup")
    cluster.run_command("setup inherit-node-id --dir node-new --from old-node")
    path = cluster.submit_admin_operation(f"--expires-in-s {LIFETIME_S} node-key {node_identity}")
    cluster.stop_processes(["node"])
    cluster.start_participants(["node-new"])
    if not is_control:
        # docs/operations.md, "Add a watchtower"
        identity = cluster.add_coordinator("watchtower-new", "watchtower1")
        path = cluster.submit_admin_operation(
            f"--expires-in-s {LIFETIME_S} watchtowers --add {identity} --remove public/watchtower.identity"
        )
        cluster.stop_processes(["watchtower"])
        cluster.start_participants(["watchtower-new"])
    assert cluster.wait_until_healthy()
    time.sleep(LIFETIME_S)

    # docs/operations.md, "A lost disk"
    cluster.stop_processes(["device1"])
    shutil.move(f"{cluster.directory}/device1/data", f"{cluster.directory}/device1-data")
    cluster.start_participants(["device1"])
    time.sleep(3)
    retry_until(lambda: cluster.get_status()["voters"][1]["state"] in ("ready", "slow"), 75, 1)
    voter = cluster.get_status()["voters"][1]
    cluster.run_logged(f"approval submit --dir operator {path}")
    return (
        voter["state"] in ("ready", "slow"),
        "device1 ready within 75 s",
        f"device1 {voter['state']} ({voter['error']!r})",
    )


run_check(check_rebuild, watchtowers=["watchtower"])
