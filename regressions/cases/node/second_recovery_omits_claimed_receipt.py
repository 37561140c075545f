"""A recovery reveals an invoice's preimage for its small part, and its successor never claims the large part.

Only device0 gets the preimage before the node is lost. `recover wait` on devices 0 to 2 claims the small part from the
peer's commitment. device0 then fails, and devices 1 to 3 recover, as docs/recovery.md prescribes.
--control: device0 does not fail, and the second recovery uses devices 0 to 2.
--unconfirmed: the first claim is only in the mempool when the second recovery begins.
"""

import os
import signal
import sys
import time

from checks import require_true
from node_actions import get_funding_spend
from node_harness import broadcast_peer_commitment, poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import NODE, PEER
from receipt_harness import find_preimage, interrupt_release, kill_watchtowers

DESTINATION = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
AMOUNTS_MSAT = [490_000_000, 10_000_000]
EXPIRY_BLOCKS = 40


def mine_until_claimed(cluster, channel, owner, preimage, block_count):
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, owner, 1)

    def is_claimed():
        spend = cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")
        return spend and preimage.hex() in cluster.call_ledger("getrawtransaction", spend["txid"])

    for _ in range(block_count):
        cluster.call_ledger("simmine", 1)
        if poll_until(is_claimed, 10):
            return True
    return False


def check_recovery(cluster, is_control):
    large, small, _ = interrupt_release(cluster, AMOUNTS_MSAT, EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    for pid in cluster.voter_pids[4:]:
        os.kill(pid, signal.SIGKILL)
    preimage = find_preimage(cluster, large.peer.parties[PEER].updates[0]["add"]["payment_hash"])

    cluster.start_process("recover", "wait", "--slot-count=0", "--dir", cluster.freeze_devices((0, 1, 2), "rescue0"))
    broadcast_peer_commitment(small)
    require_true(mine_until_claimed(cluster, small, PEER, preimage, 6), "`recover wait` did not claim the small part")
    if "--unconfirmed" not in sys.argv:
        cluster.call_ledger("simmine", 3)
    cluster.stop_last_process(signal.SIGKILL)

    if not is_control:
        os.kill(cluster.voter_pids[0], signal.SIGKILL)
    # A freeze must expire later than the one that it replaces.
    time.sleep(1.1)
    indexes, plan = (0, 1, 2) if is_control else (1, 2, 3), cluster.directory / "plan.proposal"
    rescue = cluster.freeze_devices(indexes, "rescue1")
    cluster.run_command("recover", "plan", "--dir", rescue, "--destination", DESTINATION, "--output", plan, "--yes")
    cluster.approve_proposal(plan, indexes)
    cluster.start_process("recover", "sweep", "--slot-count=0", "--dir", rescue, "--plan", plan)
    is_closed = poll_until(lambda: get_funding_spend(large), 20)
    if is_closed and mine_until_claimed(cluster, large, NODE, preimage, 6):
        return None
    cluster.call_ledger("simmine", 4)
    status = poll_until(lambda: cluster.get_last_process().poll() is not None, 5) and cluster.get_last_process().poll()
    last_line = (cluster.directory / "recover.log").read_text().strip().splitlines()[-1]
    return (
        "expected a claim of the 490,000 sat part, whose preimage is in our claim of the 10,000 sat part, "
        f"got none; {is_closed=}, {status=}: {last_line}"
    )


run_scenario(check_recovery)
