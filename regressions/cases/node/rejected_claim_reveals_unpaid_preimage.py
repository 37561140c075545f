"""A recovery claims a 10,000 sat part with a preimage that has left, after the 490,000 sat part has timed out.

Only device0 gets the preimage before the node is lost. The payer closes the large part's channel. The ledger rejects
each broadcast of `recover wait` until the payer's timeout has confirmed, so no mempool has had the preimage.
--control: the ledger accepts the claim, so both parts are claimed.
"""

import signal
import time

from checks import require_true, wait_until
from evicted_claim_harness import EXPIRY_BLOCKS, close_channel, start_wait
from node_harness import poll_until, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import interrupt_release, kill_watchtowers


def check_preimage(cluster, is_control):
    large, small, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    start_wait(cluster)
    if not is_control:
        error = {"code": -26, "message": "mempool min fee not met"}
        cluster.call_ledger("simsetbehavior", {"errors": dict.fromkeys(["sendrawtransaction", "submitpackage"], error)})
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(large, PEER, 1)
    cluster.call_ledger("simminetransactions", [large.peer.signed_commitments[1].hex()])

    def get_large_spend():
        return cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")

    if is_control:
        wait_until(get_large_spend, "the claim of the large part")
    else:
        while cluster.get_height() < htlc["cltv_expiry"]:
            time.sleep(0.3)
            require_true(not get_large_spend(), "the ledger accepted the claim")
            cluster.call_ledger("simminetransactions", [])
        large.htlc_signatures = {1: large.htlc_signatures}
        cluster.call_ledger("simminetransactions", [ClaimingChannel.build_htlc_claim(large, htlc)])
    cluster.call_ledger("simmine", 6)
    time.sleep(2)
    cluster.call_ledger("simsetbehavior", {})
    _, get_small_spend = close_channel(small)
    is_claimed = False
    for _ in range(3):
        is_claimed = is_claimed or bool(poll_until(get_small_spend, 4))
        cluster.call_ledger("simmine", 1)
    return None if is_claimed else "expected a claim of the 10,000 sat part, got none"


run_scenario(check_preimage)
