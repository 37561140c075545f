"""`status` must not count two devices with an expired `suspend` as signers.

No later amendment takes that version, and a third device is down. With --control no voter records the amendment.
"""

import time

from deployment import VOTERS, retry_until, run_check
from sim_peers import Peers

LIFETIME_S = 30


def check_status(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([(index, 4_000_000, 2_000_000) for index in range(2)])
    clients = ["node"] + cluster.watchtowers

    cluster.stop_processes(clients)
    path = cluster.approve_admin_operation(f"--expires-in-s {LIFETIME_S} suspend")
    expired_at_s = time.time() + LIFETIME_S
    cluster.stop_processes(VOTERS[2:])
    if not is_control:
        assert cluster.run_logged(f"approval submit --dir operator {path}").status == 3
    time.sleep(max(0, expired_at_s - time.time()))
    assert retry_until(lambda: peers.usable.isdisjoint(channels), 60)
    cluster.start_participants(VOTERS[2:] + clients)
    assert retry_until(lambda: all(voter["state"] == "ready" for voter in cluster.get_status()["voters"][2:]), 60, 0.5)
    assert retry_until(lambda: peers.usable.issuperset(channels), 60)
    assert retry_until(lambda: cluster.get_status()["can_punish"] == "yes", 60, 1)
    assert peers.run_forward(*channels, 30_000) == "fulfilled"

    cluster.stop_processes(["device2"])
    assert retry_until(lambda: cluster.get_status()["voters"][2]["state"] == "down", 60, 0.5)
    cluster.run_logged("status --dir node")
    status = cluster.get_status()
    outcome = peers.run_forward(*channels, 30_000)
    cluster.run_logged("status --dir operator")
    return (
        (status["can_forward"] == "yes") == (outcome == "fulfilled"),
        "can_forward yes exactly if a forward is fulfilled",
        f"can_forward {status['can_forward']}, update_margin {status['update_margin']}, "
        f"problems {[problem['code'] for problem in status['problems']]}, outcome {outcome}",
    )


run_check(check_status)
