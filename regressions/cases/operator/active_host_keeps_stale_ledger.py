"""The active host's bitcoind answers, but gets no more blocks. The host must hand over to a standby that has them.

With --control its bitcoind fails instead.
"""

from deployment import retry_until
from host_pair import HostPair
from ledger_faults import FaultyLedger
from rotation_harness import run_scenario


def check_handover(cluster, is_control):
    def get_role():
        return cluster.get_status("node2")["failover"]["this_host"]["role"]

    cluster.set_up(slot_pool_size=4)
    hosts, ledger = HostPair(cluster), FaultyLedger(cluster, "node")
    cluster.start_participants([*cluster.voters, "watchtower", "node"])
    hosts.take_over("node")
    hosts.start_host("node2")
    ledger.fix_tip(cluster.get_height())
    ledger.is_warming_up = is_control
    cluster.generate_blocks(2)
    is_active = retry_until(lambda: get_role() == "active", 120, 0.5)
    return bool(is_active), "node2 is active", f"node2 is {get_role()}"


run_scenario(check_handover)
