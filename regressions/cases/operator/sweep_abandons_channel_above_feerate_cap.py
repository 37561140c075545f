"""`recover sweep` must close a large channel while the estimate exceeds `max_bump_feerate_per_kw` (500 sat/vB).

The ledger estimates 510 sat/vB, and mines any feerate. With --control it estimates 400 sat/vB.
"""

from operator_harness import approve_plan
from rotation_harness import run_scenario
from sim_peers import Peers

DEVICE_INDEXES = (0, 1, 2)


def check_close(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    peers = Peers(cluster, 1)
    (channel,) = peers.open_channels([0])
    for name in ["node", "watchtower", *cluster.voters[3:]]:
        cluster.stop_process(name)
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 400 if is_control else 510})
    cluster.freeze_devices(DEVICE_INDEXES)
    approve_plan(cluster, DEVICE_INDEXES)
    cluster.spawn_process("sweep", "recover sweep --slot-count 0 --dir rescue --plan plan.proposal")
    status = cluster.mine_until_exit("sweep", 2000)
    is_closed = peers.is_funding_spent(channel)
    return (
        status == 0 and is_closed,
        "exit status 0 after the close of the channel with our 500000 sat",
        f"{status=}, {is_closed=}: {cluster.read_last_line('sweep')}",
    )


run_scenario(check_close)
