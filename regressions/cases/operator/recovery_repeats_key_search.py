"""`recover sweep` must continue the search by key of an earlier `recover wait`, and find a close since then.

All K disks are older than the second channel, whose peer closes between the commands. A full search takes minutes,
so `scantxoutset` fails for the second command. With --control it works, but a block in between is pruned.
"""

from checks import require_true
from old_disk_harness import DEVICE_INDEXES, OldDiskDeployment
from operator_harness import approve_plan
from rotation_harness import run_scenario


def check_recovery(cluster, is_control):
    deployment = OldDiskDeployment(cluster)
    deployment.close_channels(deployment.channels[:1])
    deployment.start_devices(uses_old_disks=True)
    cluster.freeze_devices(DEVICE_INDEXES)
    cluster.spawn_process("wait", "recover wait --dir rescue")
    require_true(cluster.mine_until_exit("wait") == 0, "`recover wait` did not succeed")
    deployment.close_channels(deployment.channels[1:])
    cluster.generate_blocks(10)
    approve_plan(cluster, DEVICE_INDEXES)
    errors = {"scantxoutset": {"code": -8, "message": "Scan already in progress"}}
    cluster.call_ledger(
        "simsetbehavior", {"prune_height": cluster.get_height() - 6} if is_control else {"errors": errors}
    )
    return deployment.check_sweep()


run_scenario(check_recovery)
