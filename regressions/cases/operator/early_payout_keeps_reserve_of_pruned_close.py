"""`recover sweep --drain-reserve` must pay the fee reserve although an old close with an HTLC is in a pruned block.

Both channels of a forward close, and are resolved by the node. The ledger then prunes those blocks.
With --control the channels have no HTLC.
"""

from checks import require_true
from deployment import retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import DEVICE_INDEXES

BROADCAST_LATEST = b"\x04\x00"


def check_reserve(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    if not is_control:
        peers.hold_forward(*channels, 200_000, cluster.get_height() + 60)
        peers.wait_until_idle(*channels)
    for channel in channels:
        peers.send_action(channel, BROADCAST_LATEST)
    require_true(retry_until(lambda: len(cluster.call_ledger("getrawmempool")) >= 2), "no commitments of the peers")
    cluster.generate_blocks(300, 5, 0.15)
    require_true(all(map(peers.is_funding_spent, channels)), "a channel is open")
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    behavior = {"estimate_sat_per_vb": 10, "mining_sat_per_vb": 10, "prune_height": cluster.get_height() - 200}
    cluster.call_ledger("simsetbehavior", behavior)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --dir rescue --plan plan.proposal --slot-count 100 --drain-reserve")
    require_true(retry_until(lambda: "channels:" in cluster.read_log("sweep"), 60), "the sweep did not start")
    cluster.generate_blocks(30, 1, 0.5)
    reserve_sat, wallet_sat = map(cluster.get_balance, (cluster.reserve_address, cluster.wallet_address))
    return reserve_sat == 0, "an empty fee reserve after 30 blocks", f"{reserve_sat=}, {wallet_sat=}"


run_scenario(check_reserve)
