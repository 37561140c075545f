"""Two different amendments get one settings version, and `status` reports the one that is not in force.

With --control no voter records the first amendment.
"""

import time

from deployment import VOTERS, run_check
from sim_peers import Peers

LIFETIME_S = 20


def check_settings(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(2)])
    others = VOTERS[1:] + ["node"] + cluster.watchtowers

    # During an outage, `suspend` reaches only device0, and then expires.
    first_path = cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} suspend")
    cluster.stop_processes(others)
    if not is_control:
        assert cluster.run_logged(f"approval submit --dir operator {first_path}").status == 3
    cluster.stop_processes(["device0"])
    time.sleep(LIFETIME_S)

    # The next amendment is approved while device0 is down.
    cluster.start_participants(others)
    assert cluster.wait_until_healthy(update_margin=1)
    second_path = cluster.approve_admin_operation("limits daily_spending_limit_sat=5000", devices=())
    approvals = [
        cluster.try_command(f"approval approve --dir device{index} {second_path} --yes") for index in (1, 2, 3)
    ]
    is_amended = all(result.status == 0 for result in approvals)
    if is_amended:
        cluster.run_command(f"approval submit --dir operator {second_path}")
    cluster.start_participants(["device0"])
    cluster.wait_until_healthy()

    assert peers.run_forward(*channels, 30_000) == "fulfilled"
    cluster.run_logged("status --dir node")
    cluster.run_logged("approval propose --dir operator --output resume.proposal resume")
    status = cluster.get_status()
    expected = {"can_forward": "yes", "suspended": False, "daily_spending_limit_sat": 5000 * is_amended}
    expected["healthy_voter_count"] = 7
    got = {key: {**status, **status["limits"]}[key] for key in expected}
    if is_amended:
        # device0 answers "recorded" only once it has replaced the first amendment.
        output = cluster.run_command(f"approval submit --dir operator {second_path}")
        expected["recorded_count"], got["recorded_count"] = 7, output.count(" recorded")
    return got == expected, f"status of a forwarding cluster with {expected}", got


run_check(check_settings)
