"""`recover sweep` closes no channel while an underpaying maintenance transaction holds the pool's only output.

The wallet is empty. The feerate then rises from 1 to 20 sat/vB. With `--control` the maintenance confirms first.
"""

from deployment import DESTINATION, decode_address
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers
from sweep_harness import start_maintenance

DEVICE_INDEXES, MAX_BLOCK_COUNT = (0, 1, 2), 500


def check_recovery(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    approval = cluster.approve_admin_operation(f"withdrawal --address {DESTINATION} --all")
    cluster.run_command(f"wallet withdraw --dir node --approval {approval}")
    peers = Peers(cluster, 1)
    (channel,) = peers.open_channels([0])
    cluster.call_ledger("simsetsplitrejection", True)
    cluster.call_ledger("simfund", [{"value": 10_000_000, "script_pubkey": decode_address(cluster.reserve_address)}])
    cluster.generate_blocks(1)
    start_maintenance(cluster)
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    if is_control:
        cluster.generate_blocks(1)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20, "estimate_sat_per_vb": 20})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", MAX_BLOCK_COUNT)
    print(cluster.read_log("sweep")[-1200:])
    is_closed = peers.is_funding_spent(channel)
    return (
        (status, is_closed) == (0, True),
        f"exit status 0 within {MAX_BLOCK_COUNT} blocks",
        f"{status=}, {is_closed=}",
    )


run_scenario(check_recovery)
