"""Budgets in flight must pay after a failover, a rotation that replaces two devices, and reorganizations of the claims.

Each new node process adds a forward, which must get other outputs. In the end the node and two of the continuing
voters stop, so every quorum has both replacements. With --control the cluster has no failover and no rotation.
"""

from budget_scenario import LIMITS, Forwards, check_claims
from checks import require_true
from rotation_harness import Rotation, run_scenario


def check_budgets(cluster, is_control):
    cluster.set_up(limits=LIMITS, is_funded=False, slot_pool_size=8)
    cluster.start_funded(wallet_outputs=(), reserve_outputs=())
    forwards = Forwards(cluster)
    if not is_control:
        cluster.restart_node_without_data()
        forwards.hold_forward(300_000)
        Rotation(cluster, ["device0", "device1"]).run_all_steps()
        for name in "device0", "device1":
            cluster.wait_for_catch_up(name)
        require_true(cluster.wait_until_ready(), "the node accepts no HTLC after the rotation")
        forwards.hold_forward(200_000)
    cluster.stop_processes(["node", "device2", "witness0"])
    return check_claims(forwards, has_reorganizations=True)


run_scenario(check_budgets)
