"""A cluster with two channels, and copies of K devices' directories from between the two openings."""

import shutil

from checks import require_true
from deployment import DESTINATION, retry_until
from sim_peers import Peers

DEVICE_INDEXES = (0, 1, 2)
DEVICES = [f"device{index}" for index in DEVICE_INDEXES]
CHANNEL_BALANCES_SAT, MAX_FEE_SAT = 1_000_000, 50_000


class OldDiskDeployment:
    """Opens the channels, and stops every participant."""

    def __init__(self, cluster, max_slot_count=1000, copies_all_voters=False):
        self.cluster = cluster
        cluster.set_up(slot_pool_size=4, limits=f"max_slot_count = {max_slot_count}\n")
        self.copied_names = cluster.voters if copies_all_voters else DEVICES
        cluster.start_all()
        self.peers = Peers(cluster, 2)
        self.channels = self.peers.open_channels([0])
        for name in self.copied_names:
            cluster.stop_process(name)
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")
            cluster.start_participant(name)
        require_true(cluster.wait_until_ready(), "the devices did not restart")
        self.channels += self.peers.open_channels([1])
        self.initial_sat = cluster.sum_accounts_sat()
        for name in ["node", "watchtower", *cluster.voters]:
            cluster.stop_process(name)

    def close_channels(self, channels):
        """Has the peers of `channels` force close them."""
        for channel in channels:
            self.peers.send_action(channel, bytes([4, 0]))

        def is_closed():
            return self.cluster.generate_blocks(1) or all(map(self.peers.is_funding_spent, channels))

        require_true(retry_until(is_closed, 30, 0.5), "the peers did not close")

    def start_devices(self, uses_old_disks):
        for name in self.copied_names:
            if uses_old_disks:
                shutil.rmtree(self.cluster.directory / name)
                (self.cluster.directory / f"{name}.old").rename(self.cluster.directory / name)
            self.cluster.start_participant(name)

    def check_sweep(self):
        """Runs `recover sweep` with its defaults, and returns the result of the case."""
        self.cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal")
        status = self.cluster.mine_until_exit("sweep", 2000)
        missing_sat = self.initial_sat + CHANNEL_BALANCES_SAT - self.cluster.get_balance(DESTINATION)
        expected = "status 0, and the destination gets our balance in both channels"
        return status == 0 and 0 <= missing_sat <= MAX_FEE_SAT, expected, f"{status=}, {missing_sat=}"
