"""`audit --dir DEVICE` passes although that device's record has its share of a signature on a commitment and the
certificate that revokes the commitment.

Three devices with old disks sign a revoked commitment in a recovery, and then import the later states with
`--source`. With --control the disks are current, so there is no violation and every audit must pass.
"""

import json
import shutil
import signal

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan, restart_cluster
from rotation_harness import run_scenario
from sim_peers import Peers

DEVICE_INDEXES = (0, 1, 2)
DEVICES = [f"device{index}" for index in DEVICE_INDEXES]


def check_audit(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward")
    peers.wait_until_idle(*channels)

    def copy_disks():
        return [
            shutil.copytree(cluster.directory / name / "data", cluster.directory / f"{name}.old") for name in DEVICES
        ]

    restart_cluster(cluster, while_stopped=copy_disks)
    for _ in range(3):
        require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward")
    peers.wait_until_idle(*channels)
    for name in ["node", "watchtower", *DEVICES]:
        cluster.stop_process(name, signal.SIGTERM)
    for name in DEVICES:
        if not is_control:
            shutil.rmtree(cluster.directory / name / "data")
            (cluster.directory / f"{name}.old").rename(cluster.directory / name / "data")
        cluster.start_participant(name)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")

    def is_closed():
        return cluster.generate_blocks(1) or all(map(peers.is_funding_spent, channels))

    require_true(retry_until(is_closed, 30, 1), "the recovery closed no channel")
    cluster.stop_process("sweep")
    cluster.run_command(
        f"recover plan --dir rescue --destination {DESTINATION} --yes --output second.proposal --source device3"
    )

    # The combined audit reads only these three devices, which shows that their own records hold the evidence.
    combined_status = cluster.run_logged("audit " + " ".join(f"--dir {name}" for name in DEVICES))[0]
    require_true(combined_status == (0 if is_control else 1), f"the combined audit exited with {combined_status}")
    results = [cluster.try_command(f"audit --dir {name} --json") for name in DEVICES]
    cluster.run_logged("audit --dir device0")
    statuses = [status for status, _, _ in results]
    share_counts = [json.loads(output)["signature_share_count"] for _, output, _ in results]
    return (
        statuses == [combined_status] * 3,
        f"each signer's own audit exits with {combined_status}",
        f"exit statuses {statuses}, with {share_counts} logged signature shares",
    )


run_scenario(check_audit)
