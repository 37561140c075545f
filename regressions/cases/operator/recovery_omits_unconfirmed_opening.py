"""`recover sweep` reports completion, without a warning, while an uncertified opening has an unconfirmed funding.

The set-up is that of `recovery_misses_uncertified_channel`, but the funding confirms only after the sweep.
With --control device2 has the opening's certificate.
"""

import re
import time

from checks import require_true
from deployment import retry_until
from operator_harness import approve_plan, start_delay_proxy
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
    mined_txids = set()

    def mine_without_funding():
        txids = set(re.findall(r"destination txid=(\w{64})", cluster.read_log("sweep"))) - mined_txids
        cluster.call_ledger("simminetransactions", [cluster.call_ledger("getrawtransaction", txid) for txid in txids])
        mined_txids.update(txids)
        return cluster.processes["sweep"].poll() is not None

    for index in DEVICE_INDEXES:
        cluster.start_participant(f"device{index}")
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    require_true(retry_until(mine_without_funding, 90, 0.5), "`recover sweep` did not end")
    require_true(peers.is_funding_spent(channel), "the funding confirmed during the sweep")
    cluster.generate_blocks(1)
    require_true(not peers.is_funding_spent(channel), "the funding did not confirm")
    return (
        "run this again" in cluster.read_log("sweep"),
        f"a warning to repeat `sweep` for the channel with our {PUSH_SAT} sat",
        cluster.read_last_line("sweep"),
    )


run_scenario(check_recovery)
