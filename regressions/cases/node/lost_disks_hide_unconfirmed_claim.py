"""A watchtower's claim reveals the preimage and never confirms. After lost disks, nobody claims the other part.

The payer closes the first part's channel, and its timeout confirms instead of the claim. The watchtower restarts, and
each device in turn loses its `data` and is rebuilt, so that none has the height of its record of the preimage.
--control: the devices restart with their `data`.
"""

import shutil
import signal

import htlc_timeout  # noqa: F401
from checks import require_true, wait_until
from multi_part_harness import restore_links
from node_harness import broadcast_peer_commitment, run_scenario
from onchain_harness import ClaimingChannel
from peer import PEER
from processes import kill_and_wait
from receipt_harness import (
    DEVICE_COUNT,
    find_preimage,
    interrupt_release,
    kill_watchtowers,
    mine_to_height,
    mine_until_revealed,
)

EXPIRY_BLOCKS, CLOSE_MARGIN_BLOCKS = 24, 13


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
    while cluster.get_height() < htlc["cltv_expiry"]:
        cluster.call_ledger("simminetransactions", [])
    small.htlc_signatures = {1: small.htlc_signatures}
    cluster.call_ledger("simminetransactions", [ClaimingChannel.build_htlc_claim(small, htlc)])
    cluster.mine_blocks(6)
    cluster.stop_last_process(signal.SIGKILL)
    for index in range(DEVICE_COUNT):
        kill_and_wait(cluster.voter_pids[index])
        if not is_control:
            shutil.rmtree(cluster.directory / f"device{index}/data")
        cluster.start_process("voter", "--dir", cluster.directory / f"device{index}")
        # A starting voter needs a coordinator to relay the reports of the others.
        cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
        wait_until(lambda: cluster.get_status()["healthy_voter_count"] == 7, "seven healthy voters", 60)
        cluster.stop_last_process(signal.SIGKILL)
    cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
    mine_to_height(cluster, large.peer.parties[PEER].updates[0]["add"]["cltv_expiry"] - CLOSE_MARGIN_BLOCKS)
    return None if mine_until_revealed(large, 15) else "expected a claim of the 490,000 sat part, got none"


run_scenario(check_invoice)
