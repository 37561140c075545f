"""`recover wait` reports every channel as resolved, and `recover status` lists none, while an uncertified opening
has its funding in the mempool.

With --control device2 has the opening's certificate, and both commands show the unfunded channel.
"""

import time

from checks import require_true
from deployment import retry_until
from operator_harness import start_delay_proxy
from rotation_harness import run_scenario
from sim_peers import Peers

DELAY_S, PUSH_SAT = 0.3, 900_000
DEVICE_INDEXES = (0, 1, 2)


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    proxy_address, config_path = cluster.allocate_address(), cluster.directory / "node/config.toml"
    start_delay_proxy(proxy_address, cluster.addresses["device2"], DELAY_S)
    config_path.write_text(config_path.read_text().replace(cluster.addresses["device2"], proxy_address))
    cluster.start_all()
    require_true(retry_until(lambda: cluster.get_status()["free_slot_count"] == 4), "the slot pool is not full")
    peers = Peers(cluster, 1)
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
    require_true(retry_until(lambda: cluster.call_ledger("getmempoolinfo")["size"]), "no funding in the mempool")

    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    cluster.freeze_devices(DEVICE_INDEXES)
    is_listed = peers.outpoints[channel][0] in cluster.run_command("recover status --dir rescue")
    output = cluster.run_command("recover wait --slot-count 0 --dir rescue")
    cluster.generate_blocks(1)
    require_true(not peers.is_funding_spent(channel), "the funding did not confirm")
    return (
        is_listed and ("1 unfunded" in output or "run this again" in output),
        f"a mention of the channel with our {PUSH_SAT} sat",
        f"is_listed={is_listed}, {output.splitlines()[-2:]}",
    )


run_scenario(check_recovery)
