"""With one restored device, a recovery must pay out a channel that a ballot has closed, although another stays open.

The node is lost during a merged step, and the watchtower closes that channel in a ballot. Later only device0 and
device1 are left, and the key backup of device2. With --control the node is lost between steps.
With --during-sweep, a first recovery closes with that step's commitment, and device2 then loses its disk.
"""

import shutil
import signal
import sys
import time

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import HOLD, Peers

DEVICE_INDEXES, MIN_PAYOUT_SAT, MAX_FEE_SAT = (0, 1, 2), 20_480_000, 20_000


def check_plan(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.run_command("setup backup --dir device2 --output device2.backup")
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    peers.hold_forward(channels[1], channels[0], 100_000, cluster.get_height() + 45)
    peers.wait_until_idle(*channels)

    paused = [cluster.processes[name] for name in cluster.voters[4:]]
    if not is_control:
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        peers.send_forward(*channels, resolution=HOLD)
        time.sleep(0.6)
    cluster.stop_process("node")
    for process in paused:
        process.send_signal(signal.SIGCONT)
    if "--during-sweep" in sys.argv:
        for name in ["watchtower", *cluster.voters[3:]]:
            cluster.stop_process(name)
        cluster.freeze_devices(DEVICE_INDEXES, "first")
        approve_plan(cluster, DEVICE_INDEXES, "first", "first.plan")
        cluster.spawn_process("first", "recover sweep --slot-count 0 --dir first --plan first.plan")
    else:
        cluster.generate_blocks(48)

    def mine_until_closed():
        cluster.generate_blocks(1)
        return peers.is_funding_spent(channels[0])

    require_true(retry_until(mine_until_closed, 60, 2), "the channel was not closed")
    cluster.generate_blocks(6, 1, 0.5)
    for name in ["first", "watchtower", *cluster.voters[2:]]:
        cluster.stop_process(name)
    shutil.rmtree(cluster.directory / "device2")
    cluster.run_command("setup restore --dir device2 --backup device2.backup")
    cluster.start_participant("device2")
    cluster.freeze_devices(DEVICE_INDEXES)

    plan_command = f"recover plan --dir rescue --destination {DESTINATION} --yes --output plan.proposal"
    status, _, error = cluster.run_logged(plan_command)
    reserve_sat = cluster.get_reserve_balance()

    def mine_until_paid():
        cluster.generate_blocks(8, 8, 0)
        return cluster.get_balance(DESTINATION) >= MIN_PAYOUT_SAT

    if status == 0:
        for index in DEVICE_INDEXES:
            cluster.run_command(f"approval approve --dir device{index} --yes plan.proposal")
        cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100")
        retry_until(mine_until_paid, 120, 0.3)
    paid_sat, kept_sat = cluster.get_balance(DESTINATION), cluster.get_reserve_balance()
    # With --during-sweep, the first recovery has closed both channels.
    min_kept_sat = 0 if "--during-sweep" in sys.argv else reserve_sat - MAX_FEE_SAT
    return (
        paid_sat >= MIN_PAYOUT_SAT and kept_sat >= min_kept_sat,
        f"a payout of at least {MIN_PAYOUT_SAT} sat, and a fee reserve of at least {min_kept_sat} sat",
        f"{paid_sat} and {kept_sat} sat; `recover plan` exited with {status}: {error.strip()[-200:]}",
    )


run_scenario(check_plan)
