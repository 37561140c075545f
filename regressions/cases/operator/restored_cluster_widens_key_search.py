"""`recover sweep` must search few slots on devices that have caught up, and all once it finds an unknown channel.

All voters run on copies of their directories from between two openings, so they catch up with each other.
The first command precedes the close of the second channel. With --control the copies are current.
"""

import re

from checks import require_true
from deployment import retry_until
from old_disk_harness import DEVICE_INDEXES, OldDiskDeployment
from operator_harness import approve_plan
from rotation_harness import run_scenario

MAX_SLOT_COUNT = 17_000


def count_searched_slots(cluster, name):
    return int(re.findall(r"keys: (\d+) of", cluster.read_log(name))[-1])


def check_recovery(cluster, is_control):
    deployment = OldDiskDeployment(cluster, MAX_SLOT_COUNT, copies_all_voters=True)
    deployment.close_channels(deployment.channels[: 2 if is_control else 1])
    deployment.start_devices(uses_old_disks=not is_control)
    cluster.start_participant("watchtower")

    def are_caught_up():
        return all(voter["state"] == "ready" for voter in cluster.get_status()["voters"])

    require_true(retry_until(are_caught_up, 60), "the voters did not catch up")
    cluster.stop_process("watchtower")
    cluster.freeze_devices(DEVICE_INDEXES)
    cluster.spawn_process("wait", "recover wait --dir rescue")
    require_true(cluster.mine_until_exit("wait", 2000) == 0, "`recover wait` did not succeed")
    deployment.close_channels([] if is_control else deployment.channels[1:])
    approve_plan(cluster, DEVICE_INDEXES)
    is_swept, expected, actual = deployment.check_sweep()
    counts = [count_searched_slots(cluster, name) for name in ("wait", "sweep")]
    is_widened = counts[1] == MAX_SLOT_COUNT
    return (
        is_swept and counts[0] < MAX_SLOT_COUNT and is_widened != is_control,
        f"{expected}, and a search of all slots only after an unknown channel",
        f"{actual}, {counts=}",
    )


run_scenario(check_recovery)
