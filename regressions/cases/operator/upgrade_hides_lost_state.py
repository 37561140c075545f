"""A recovery must sweep the peers' closes of channels that its devices do not know, even if they count as intact.

The devices run on copies of their directories from before the first channel. With --upgrade they were instead
restored from backups and frozen under LNQUORUM_OLD_BIN, a release of formats 1 to 3, which has no lost-state flag.
With --control they are restored from backups, and first run under the new release.
"""

import shutil
import signal
import sys
import time

from checks import require_true
from deployment import BINARY_DIRECTORY, DESTINATION, Deployment, retry_until
from operator_harness import approve_plan, select_old_release
from rotation_harness import run_scenario
from sim_peers import Peers

IS_UPGRADE = "--upgrade" in sys.argv
DEVICE_INDEXES = (0, 1, 2)
DEVICES = [f"device{index}" for index in DEVICE_INDEXES]
CHANNEL_BALANCES_SAT, MAX_FEE_SAT = 1_000_000, 20_000
# The search covers all slots. These take two batches; the default's million take minutes.
LIMITS = "max_slot_count = 17000\n"


def check_recovery(cluster, is_control):
    (select_old_release if IS_UPGRADE else Deployment.set_up)(cluster, slot_pool_size=4, limits=LIMITS)
    for name in DEVICES:
        cluster.run_command(f"setup backup --dir {name} --output {name}.backup")
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")
    cluster.start_all()
    time.sleep(3)
    peers = Peers(cluster, 2, "--anchors" * IS_UPGRADE)
    channels = peers.open_channels([0, 1])
    initial_sat = cluster.sum_accounts_sat()
    for name in ["node", "watchtower", *cluster.voters]:
        cluster.stop_process(name)
        shutil.rmtree(cluster.directory / name)
    for channel in channels:
        peers.send_action(channel, bytes([4, 0]))

    def is_closed():
        return cluster.generate_blocks(1) or all(map(peers.is_funding_spent, channels))

    require_true(retry_until(is_closed, 30, 0.5), "the peers did not close")
    for name in DEVICES:
        if IS_UPGRADE or is_control:
            cluster.run_command(f"setup restore --dir {name} --backup {name}.backup")
        else:
            (cluster.directory / f"{name}.old").rename(cluster.directory / name)

    if IS_UPGRADE and not is_control:
        for name in DEVICES:
            cluster.start_participant(name)
        cluster.freeze_devices(DEVICE_INDEXES, "old-rescue")
        for name in DEVICES:
            cluster.stop_process(name, signal.SIGTERM)
        time.sleep(1)
    cluster.binary_directory = BINARY_DIRECTORY
    for name in DEVICES:
        cluster.start_participant(name)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal")
    require_true(cluster.mine_until_exit("sweep", 2000) == 0, "`recover sweep` did not succeed")
    missing_sat = initial_sat + CHANNEL_BALANCES_SAT - cluster.get_balance(DESTINATION)
    return (
        missing_sat <= MAX_FEE_SAT,
        f"the destination gets our {CHANNEL_BALANCES_SAT} sat of the peers' closes",
        f"{missing_sat} sat are missing, with fees; `sweep` printed: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_recovery)
