"""A watchtower's claim reveals the preimage and never confirms. A later recovery does not claim the other part.

The payer closes the first part's channel, and its timeout confirms instead of the claim. The watchtower is then lost.
--control: the claim confirms.
"""

import signal

import htlc_timeout  # noqa: F401
from checks import require_true, wait_until
from multi_part_harness import restore_links
from node_harness import broadcast_peer_commitment, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import (
    find_preimage,
    interrupt_release,
    kill_watchtowers,
    mine_to_height,
    mine_until_revealed,
    start_recovery,
)

EXPIRY_BLOCKS = 24


def check_invoice(cluster, is_control):
    small, large, proxies = interrupt_release(cluster, [10_000_000, 490_000_000], EXPIRY_BLOCKS, 7, 3, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(small, PEER, 1)
    broadcast_peer_commitment(small)
    cluster.mine_blocks(1)
    outpoint = f"{txid}:{htlc['vout']}"
    wait_until(lambda: cluster.call_ledger("simgetspend", outpoint), "the watchtower's claim")
    claim = cluster.call_ledger("getrawtransaction", cluster.call_ledger("simgetspend", outpoint)["txid"])
    require_true(find_preimage(cluster, htlc["payment_hash"]).hex() in claim, "the claim lacks the preimage")
    cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        while cluster.get_height() < htlc["cltv_expiry"]:
            cluster.call_ledger("simminetransactions", [])
        small.htlc_signatures = {1: small.htlc_signatures}
        cluster.call_ledger("simminetransactions", [ClaimingChannel.build_htlc_claim(small, htlc)])
    mine_to_height(cluster, cluster.get_height() + 6)
    start_recovery(cluster)
    return None if mine_until_revealed(large, 20) else "expected a claim of the 490,000 sat part, got none"


run_scenario(check_invoice)
