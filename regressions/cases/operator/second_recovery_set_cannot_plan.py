"""After `recover plan` with three devices and the loss of one, no three of the four surviving devices can plan.

The first set has only a vote on a channel's last merged step, and device3 and device4 have its certificate. With
--control the first set is frozen, but does not run `recover plan`.
"""

import itertools
import time

from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import start_delay_proxy
from rotation_harness import run_scenario
from sim_peers import HOLD, Peers

# The payout of the fee outputs costs about 9,000 sat.
DELAY_S, CHANNEL_BALANCES_SAT, MAX_FEE_SAT = 0.3, 1_000_000, 20_000


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    proxy_address, config_path = cluster.allocate_address(), cluster.directory / "node/config.toml"
    start_delay_proxy(proxy_address, cluster.addresses["device2"], DELAY_S)
    config_path.write_text(config_path.read_text().replace(cluster.addresses["device2"], proxy_address))
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    expected_sat = cluster.sum_accounts_sat() + CHANNEL_BALANCES_SAT
    for name in ["device0", "device1"]:
        cluster.stop_process(name)
    time.sleep(3)
    payment_id = peers.send_forward(*channels, resolution=HOLD, expiry_height=cluster.get_height() + 60)
    require_true(retry_until(lambda: peers.changes[payment_id], 30, 0.001), "the HTLC was not added")
    time.sleep(DELAY_S / 2)
    for name in ["device2", "node", "watchtower", *cluster.voters]:
        cluster.stop_process(name)

    for index in (0, 1, 2):
        cluster.start_participant(f"device{index}")
    cluster.freeze_devices((0, 1, 2))
    if not is_control:
        cluster.run_command(f"recover plan --dir rescue --destination {DESTINATION} --yes --output unused.proposal")
    cluster.stop_process("device0")
    for index in (3, 4):
        cluster.start_participant(f"device{index}")

    errors = []
    for set_index, devices in enumerate(itertools.combinations((1, 2, 3, 4), 3)):
        # Each freeze must expire later than the one that it replaces.
        time.sleep(1.1)
        directory = f"rescue{set_index}"
        cluster.freeze_devices(devices, directory)
        status, _, error = cluster.run_logged(
            f"recover plan --dir {directory} --destination {DESTINATION} --yes --output plan.proposal"
        )
        if status != 0:
            errors.append((devices, error.strip().splitlines()[-1]))
            continue
        for index in devices:
            cluster.run_command(f"approval approve --dir device{index} --yes plan.proposal")
        cluster.spawn_process("sweep", f"recover sweep --slot-count 0 --dir {directory} --plan plan.proposal")
        require_true(cluster.mine_until_exit("sweep", 2000) == 0, "`recover sweep` did not succeed")
        break
    paid_sat = cluster.get_balance(DESTINATION)
    return (
        paid_sat >= expected_sat - MAX_FEE_SAT and not errors,
        f"any three honest devices recover {expected_sat} sat less fees",
        f"{paid_sat} sat; `recover plan` failed for {len(errors)} of the 4 sets {errors[:1]}",
    )


run_scenario(check_recovery)
