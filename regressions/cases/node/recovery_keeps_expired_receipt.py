"""A `recover wait` that began in time claims the small part with a preimage that has left, after the other's timeout.

Only device0 gets the preimage before the node is lost. --control: `wait` begins after that timeout.
"""

import signal
import time

from checks import wait_until
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import pause_processes
from node_actions import get_funding_spend
from node_harness import broadcast_peer_commitment, poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import interrupt_release, kill_watchtowers

AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 24


def start_recovery(cluster):
    rescue = cluster.freeze_devices((0, 1, 2))
    output = cluster.start_process("recover", "wait", "--slot-count=0", "--dir", rescue)
    next(line for line in output if line.startswith("channels:"))


def check_recovery(cluster, is_control):
    large, small, _ = interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        start_recovery(cluster)
    cluster.call_ledger("simmine", EXPIRY_BLOCKS)
    # The recovery would otherwise race with the peer for the large part.
    with pause_processes([] if is_control else [cluster.get_last_process().pid]):
        confirm_htlc_timeout(large)
    if is_control:
        start_recovery(cluster)
    time.sleep(2)
    broadcast_peer_commitment(small)
    cluster.call_ledger("simmine", 1)
    wait_until(lambda: get_funding_spend(small), "the peer's commitment")
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(small, PEER, 1)
    for _ in range(3):
        cluster.call_ledger("simmine", 1)
        if poll_until(lambda: cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}"), 15):
            return None
    return "expected a claim of the 10,000 sat part after the timeout of the 490,000 sat part, got none"


run_scenario(check_recovery)
