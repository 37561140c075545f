"""A standby must have the routing fees, also after its restart, so `status` reports no `no_routing_fees`.

With --control the first host restarts instead.
"""

import json

from deployment import run_check
from sim_peers import Peers


def check_status(cluster, is_control):
    cluster.start_funded()
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    cluster.run_command("fees set --dir node --base-msat 1000 --proportional-ppm 250")
    cluster.run_command("setup restore --dir node1 --backup node.backup")
    results = []
    for _ in range(2):
        cluster.stop_processes([cluster.node_name])
        cluster.start_participants(["node" if is_control else "node1"])
        assert cluster.wait_until_healthy()
        fees = json.loads(cluster.run_command(f"fees show --dir {cluster.node_name}"))["default"]
        results.append(
            (fees, [problem["code"] for problem in cluster.get_status()["problems"]].count("no_routing_fees"))
        )
    expected = [({"base_msat": 1000, "proportional_ppm": 250}, 0)] * 2
    return results == expected, f"the fees and reports {expected}", results


run_check(check_status)
