"""After a failover, the first host must export its history and fees without taking the channels back.

Only that host has them. Its node is first fenced and then stopped, because a restart would fence the
standby. With --control the standby does not start.
"""

from deployment import retry_until, run_check
from sim_peers import Peers


def check_export(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(0, 1_000_000, 0), (1, 1_000_000, 500_000)])
    assert peers.run_forward(incoming, outgoing, 20_000) == "fulfilled"
    cluster.run_command("fees set --dir node --base-msat 7 --proportional-ppm 0")
    if not is_control:
        cluster.run_command("setup restore --dir node1 --backup node.backup")
        cluster.assign_node_ports("node1")
        cluster.start_participants(["node1"])
        assert retry_until(lambda: "has taken over" in cluster.read_log("node"))
    results = []
    for _ in range(2):
        history, fees = (cluster.run_logged(f"{command} --dir node") for command in ("history --csv", "fees show"))
        results.append(("forward_in" in history.stdout, '"base_msat": 7' in fees.stdout, history.stdout))
        cluster.stop_processes(["node"])
    return (
        results[0] == results[1] and all(results[0]),
        "the forward in the first host's history, and its fees, before and after its stop",
        f"{[result[:2] for result in results]}, error={history.stderr.strip()!r}",
    )


run_check(check_export)
