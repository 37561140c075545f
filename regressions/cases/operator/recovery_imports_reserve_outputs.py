"""`recover sweep` must pay for a close from the outputs that the devices report, while `scantxoutset` fails.

The blocks with those outputs are pruned, so no search of blocks finds them. With --control the ledger has no fault.
"""

from deployment import retry_until
from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers

DEVICE_INDEXES = (0, 1, 2)


def check_close(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.generate_blocks(20)
    prune_height = cluster.get_height() - 10
    cluster.start_all()
    peers = Peers(cluster, 1)
    (channel,) = peers.open_channels([0])
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    if not is_control:
        error = {"code": -8, "message": "Scan already in progress"}
        behavior = {"errors": {"scantxoutset": error}, "prune_height": prune_height}
        cluster.call_ledger("simsetbehavior", behavior)
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")

    def mine_until_closed():
        cluster.generate_blocks(1)
        return peers.is_funding_spent(channel)

    is_closed = bool(retry_until(mine_until_closed, 60, 0.5))
    return is_closed, "a confirmed commitment", f"{is_closed=}: {cluster.read_last_line('sweep')}"


run_scenario(check_close)
