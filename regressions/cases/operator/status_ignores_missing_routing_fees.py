"""`status` must report that a standby charges no routing fees, also after its restart, until `fees set`.

With --control the first host restarts instead.
"""

from deployment import run_check
from sim_peers import Peers


def check_status(cluster, is_control):
    cluster.start_funded()
    Peers(cluster, 1).open_channels([(0, 1_000_000, 0)])
    cluster.run_command("fees set --dir node --base-msat 1000 --proportional-ppm 250")
    cluster.run_command("setup restore --dir node1 --backup node.backup")

    def is_reported():
        return any(problem["code"] == "no_routing_fees" for problem in cluster.get_status()["problems"])

    reports = []
    for _ in range(2):
        cluster.stop_processes([cluster.node_name])
        cluster.start_participants(["node" if is_control else "node1"])
        assert cluster.wait_until_healthy()
        reports.append(is_reported())
    cluster.run_command(f"fees set --dir {cluster.node_name} --base-msat 0 --proportional-ppm 0")
    reports.append(is_reported())
    expected = [not is_control, not is_control, False]
    return reports == expected, f"the reports {expected}", reports


run_check(check_status)
