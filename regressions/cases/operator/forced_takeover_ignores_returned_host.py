"""After a forced takeover with an empty disk, the other host returns with the trimmed fees. They must apply again.

With --control the operator then runs `handover`.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from deployment import retry_until
from host_pair import HostPair
from rotation_harness import run_scenario


def check_fees(cluster, is_control):
    def get_base_msat():
        return json.loads(cluster.run_command(f"fees show --dir {cluster.node_name}"))["default"]["base_msat"]

    def create_invoice(_):
        return cluster.call_node({"create_invoice": {"amount_msat": 1}})

    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    cluster.run_command("fees set --dir node --base-msat 1000 --proportional-ppm 0")
    # A lone host trims with each of these steps, and they append over twice what it keeps.
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(create_invoice, range(2048)))
    cluster.stop_process("node")
    hosts = HostPair(cluster)
    hosts.start_host("node")
    hosts.take_over("node")
    hosts.start_host("node2")
    hosts.wait_for_ready_standby()
    cluster.stop_processes(["node", "node2"])
    shutil.rmtree(cluster.directory / "node/data")
    hosts.start_host("node")
    hosts.take_over("node")
    hosts.start_host("node2")
    hosts.wait_for_ready_standby()
    if is_control:
        hosts.hand_over()
    retry_until(get_base_msat, 3)
    return get_base_msat() == 1000, "base_msat=1000", f"base_msat={get_base_msat()}"


run_scenario(check_fees)
