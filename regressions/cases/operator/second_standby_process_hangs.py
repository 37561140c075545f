"""A second process in a standby's directory must exit with an error. With --control the first process is active."""

from checks import require_true
from deployment import retry_until
from host_pair import HostPair
from rotation_harness import run_scenario


def check_second_process(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    hosts = HostPair(cluster)
    hosts.start_host("node")
    require_true(retry_until(lambda: cluster.search_log("node", "this host is now: standby"), 60), "no standby")
    if is_control:
        cluster.start_participants([*cluster.voters, "watchtower"])
        hosts.take_over("node")
    status, _, error = cluster.try_command("node --dir node", timeout_s=60)
    return status == 1 and "failover.listen" in error, "exit status 1, naming failover.listen", f"{status} {error}"


run_scenario(check_second_process)
