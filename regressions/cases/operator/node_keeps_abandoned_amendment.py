"""A running node that adopted an amendment from one voter must follow the amendment that later gets its version.

With --control no voter records the first amendment.
"""

import time

from deployment import VOTERS, retry_until, run_check
from sim_peers import Peers

LIFETIME_S = 20


def check_node_settings(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(2)])

    first_path = cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} suspend")
    expired_at_s = time.time() + LIFETIME_S
    cluster.stop_processes(VOTERS[1:])
    if not is_control:
        assert cluster.run_logged(f"approval submit --dir operator {first_path}").status == 3
    time.sleep(max(0, expired_at_s - time.time()))
    cluster.stop_processes(["device0"])

    cluster.start_participants(VOTERS[1:])
    assert retry_until(lambda: cluster.get_status()["healthy_voter_count"] == 6, 60, 0.5)
    second_path = cluster.approve_admin_operation("limits daily_spending_limit_sat=5000", devices=(1, 2, 3))
    cluster.run_command(f"approval submit --dir operator {second_path}")
    cluster.wait_until_healthy(update_margin=1)
    retry_until(lambda: peers.usable.issuperset(channels), 60)
    outcome = peers.run_forward(*channels, 30_000)
    return outcome == "fulfilled", "a fulfilled forward", f"{outcome}, problems {cluster.get_status()['problems']}"


run_check(check_node_settings)
