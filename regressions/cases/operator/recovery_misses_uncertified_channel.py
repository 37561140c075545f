"""A recovery never sweeps a channel whose opening certificate missed its K devices, even after the peer has closed it.

device0 and device1 are down, and device2 is 300 ms slow. A peer opens a channel with a push. All processes are
killed when the peer has `funding_signed`. With --control they are killed 3 s later, when device2 has the
certificate.
"""

import time

from case_result import print_log
from checks import require_true
from deployment import DESTINATION, retry_until
from operator_harness import approve_plan, start_delay_proxy
from rotation_harness import run_scenario
from sim_peers import Peers

# The payout of the fee outputs costs about 9,000 sat.
DELAY_S, PUSH_SAT, MAX_FEE_SAT = 0.3, 900_000, 20_000
DEVICE_INDEXES = (0, 1, 2)


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    proxy_address, config_path = cluster.allocate_address(), cluster.directory / "node/config.toml"
    start_delay_proxy(proxy_address, cluster.addresses["device2"], DELAY_S)
    config_path.write_text(config_path.read_text().replace(cluster.addresses["device2"], proxy_address))
    cluster.start_all()
    require_true(retry_until(lambda: cluster.get_status()["free_slot_count"] == 4), "the slot pool is not full")
    peers = Peers(cluster, 1)
    initial_sat = cluster.sum_accounts_sat()
    for name in ["device0", "device1"]:
        cluster.stop_process(name)
    time.sleep(2)

    request_id = peers.request_channel(0, 1_000_000, PUSH_SAT)
    channel = require_true(
        retry_until(lambda: peers.funded.get(request_id), 30, 0.001), "the peer got no funding_signed"
    )
    time.sleep(3 if is_control else 0)
    for name in ["device2", "node", "watchtower", *cluster.voters]:
        cluster.stop_process(name)

    def is_funded():
        return cluster.generate_blocks(1) or not peers.is_funding_spent(channel)

    require_true(retry_until(is_funded, 30, 0.5), "the funding did not confirm")
    cluster.generate_blocks(6)

    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    cluster.freeze_devices(DEVICE_INDEXES)
    is_listed = peers.outpoints[channel][0] in cluster.run_logged("recover status --dir rescue")[1]
    peers.send_action(channel, bytes([4, 0]))
    require_true(
        retry_until(lambda: cluster.generate_blocks(1) or peers.is_funding_spent(channel), 20, 0.5),
        "the peer did not close",
    )
    cluster.generate_blocks(6)
    cluster.spawn_process("wait", "recover wait --slot-count 0 --dir rescue")
    print_log("`recover wait` exits with", cluster.mine_until_exit("wait", 100), cluster.read_last_line("wait"))
    cluster.stop_process("wait")
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    require_true(cluster.mine_until_exit("sweep", 2000) == 0, "`recover sweep` did not succeed")
    missing_sat = initial_sat + PUSH_SAT - cluster.get_balance(DESTINATION)
    is_complete = cluster.read_last_line("sweep").startswith("Recovery is complete")
    return (
        is_listed and is_complete and missing_sat <= MAX_FEE_SAT,
        f"the destination gets our {PUSH_SAT} sat of the channel that the peer closed",
        f"{is_listed=}; {missing_sat} sat are missing, with fees; `sweep` printed: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_recovery)
