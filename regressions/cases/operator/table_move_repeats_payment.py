"""After the runbook for a compromised node, `pay` pays a hash again that the old host paid seconds earlier.

With --control the allowance table is not moved.
"""

import re

from deployment import retry_until, run_check
from sim_peers import Peers

AMOUNT_SAT = 100_000


def check_repeated_payment(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    incoming, outgoing = peers.open_channels([(0, 1_000_000, 0), (1, 1_000_000, 500_000)])
    command = peers.build_pay_command(outgoing, peers.create_invoice(incoming, outgoing), AMOUNT_SAT)
    cluster.run_command(command)
    assert retry_until(lambda: peers.get_snapshot(outgoing)["is_idle"])

    cluster.stop_processes(["node"])
    identity_path = cluster.add_coordinator("node2", "node")
    cluster.run_command("setup inherit-node-id --dir node2 --from node")
    cluster.peer_addresses["node2"] = cluster.peer_addresses["node"]
    cluster.assign_node_ports("node2")
    cluster.submit_admin_operation(f"node-key {identity_path}")
    cluster.start_participants(["node2"])
    assert cluster.wait_until_healthy()
    if not is_control:
        slot = re.findall(r"\d+", cluster.run_command("channel reserve --dir node2"))[-1]
        cluster.submit_admin_operation(f"limits allowance_slot={slot}")
    cluster.stop_processes(["node2"])
    assert retry_until(lambda: outgoing not in peers.usable)
    cluster.start_participants(["node2"])
    assert cluster.wait_until_healthy() and retry_until(lambda: outgoing in peers.usable)

    status = cluster.run_logged(command.replace("--dir node", "--dir node2")).status
    assert retry_until(lambda: peers.get_snapshot(outgoing)["is_idle"])
    paid_sat = 500_000 - peers.get_snapshot(outgoing)["node_msat"] // 1000
    is_correct = (status, paid_sat) == (0, AMOUNT_SAT)
    return is_correct, f"status 0, and {AMOUNT_SAT} sat paid", f"status {status}, and {paid_sat} sat paid"


run_check(check_repeated_payment, limits="daily_spending_limit_sat = 1000000\n")
