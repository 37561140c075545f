"""`recover sweep` must find our balance in a channel that is newer than all K disks, without `--slot-count`.

The devices run on copies of their directories from between two openings. With --control the copies are current.
"""

from old_disk_harness import DEVICE_INDEXES, OldDiskDeployment
from operator_harness import approve_plan
from rotation_harness import run_scenario


def check_recovery(cluster, is_control):
    deployment = OldDiskDeployment(cluster)
    deployment.close_channels(deployment.channels)
    deployment.start_devices(uses_old_disks=not is_control)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    return deployment.check_sweep()


run_scenario(check_recovery)
