"""`recover sweep` must find our balance in a channel that is newer than all K disks, without `--slot-count`.

The devices run on copies of their directories from between two openings. With --control the copies are current.
"""

import shutil

from operator_harness import approve_plan, freeze_devices, mine_until_exit
from rotation_harness import DESTINATION, Peers, require_true, run_scenario, wait_until

DEVICE_INDEXES = (0, 1, 2)
DEVICES = [f"device{index}" for index in DEVICE_INDEXES]
CHANNEL_BALANCES_SAT, MAX_FEE_SAT = 1_000_000, 50_000


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4, limits="max_slot_count = 1000\n")
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0])
    for name in DEVICES:
        cluster.stop_process(name)
        shutil.copytree(cluster.root / name, cluster.root / f"{name}.old")
        cluster.start_voter(name)
    require_true(cluster.wait_until_ready(), "the devices did not restart")
    channels += peers.open_channels([1])
    initial_sat = cluster.get_balance(cluster.wallet_address) + cluster.get_balance(cluster.reserve_address)
    for name in ["node", "watchtower", *cluster.voters]:
        cluster.stop_process(name)
    for channel in channels:
        peers.send_action(channel, bytes([4, 0]))

    def is_closed():
        return cluster.mine_blocks(1) or all(map(peers.is_funding_spent, channels))

    require_true(wait_until(is_closed, 20, 0.5), "the peers did not close")
    for name in DEVICES:
        if not is_control:
            shutil.rmtree(cluster.root / name)
            (cluster.root / f"{name}.old").rename(cluster.root / name)
        cluster.start_voter(name)
    freeze_devices(cluster, DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.start_process("sweep", "recover sweep --dir rescue --plan plan.proposal")
    require_true(mine_until_exit(cluster, "sweep", 2000) == 0, "`recover sweep` did not succeed")
    missing_sat = initial_sat + CHANNEL_BALANCES_SAT - cluster.get_balance(DESTINATION)
    return missing_sat <= MAX_FEE_SAT, "the destination gets our balance in both channels", f"{missing_sat=}"


run_scenario(check_recovery)
