"""`channel close --force` must send `error` to the peer, also if its first attempt cannot replace a mutual close.

The mutual close pays 60 sat/vB, and the estimate rises to 70. `max_bump_feerate_per_kw` is 76 sat/vB.
With --control the cap has its default.
"""

import time

from checks import require_true
from deployment import retry_until
from rotation_harness import run_scenario
from sim_peers import Peers


def check_error(cluster, is_control):
    cluster.set_up(slot_pool_size=4, limits=None if is_control else "max_bump_feerate_per_kw = 19000\n")
    cluster.start_all()
    peers = Peers(cluster, 1)
    (channel,) = peers.open_channels([0])
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 60})
    time.sleep(1)
    cluster.try_command(f"channel close --dir node {channel.hex()}")
    require_true(retry_until(lambda: cluster.call_ledger("getrawmempool")), "the mempool has no mutual close")
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 70, "mining_sat_per_vb": 70})
    time.sleep(3)
    status, _, error = cluster.run_logged(f"channel close --force --dir node {channel.hex()}")
    cluster.generate_blocks(5, 1, 1)
    has_error = bool(retry_until(lambda: any(kind == "error" for _, kind, _ in peers.errors)))
    return (
        has_error,
        "an `error` message to the peer",
        f"{has_error=}; the command exited with {status}: {' '.join(error.split())}",
    )


run_scenario(check_error)
