"""A recovery's claim of an invoice's small part reveals the preimage, and never confirms."""

import signal
import time

import htlc_timeout  # noqa: F401
from checks import require_true, wait_until
from node_harness import broadcast_peer_commitment, poll_until
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import find_preimage, interrupt_release, kill_watchtowers

EXPIRY_BLOCKS = 24


def start_wait(cluster, name="rescue"):
    """Runs `recover wait` in the directory `name`, after a freeze of devices 0 to 2 if it is new."""
    rescue = cluster.directory / name
    if not rescue.exists():
        cluster.freeze_devices((0, 1, 2), name)
    output = cluster.start_process("recover", "wait", "--slot-count=0", "--dir", rescue)
    next(line for line in output if line.startswith("channels:"))


def close_channel(channel):
    """Confirms the peer's commitment, and returns its HTLC and a function that reads that output's spend."""
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, PEER, 1)
    broadcast_peer_commitment(channel)
    channel.cluster.call_ledger("simmine", 1)
    return htlc, lambda: channel.cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")


def check_evicted_claim(cluster, is_control, restart_directory=None):
    """With `restart_directory`, the recovery is killed after its claim, and continues there after the timeout."""
    small, large, _ = interrupt_release(cluster, [10_000_000, 490_000_000], EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    start_wait(cluster)
    htlc, get_small_spend = close_channel(small)
    wait_until(get_small_spend, "the claim of the small part")
    claim = cluster.call_ledger("getrawtransaction", get_small_spend()["txid"])
    require_true(find_preimage(cluster, htlc["payment_hash"]).hex() in claim, "the claim lacks the preimage")
    if restart_directory:
        cluster.stop_last_process(signal.SIGKILL)
    if not is_control:
        cluster.call_ledger("simsetminfeerate", 100 * 250)
        if spend := get_small_spend():
            cluster.call_ledger("simevict", spend["txid"])
        while cluster.get_height() < htlc["cltv_expiry"]:
            cluster.call_ledger("simminetransactions", [])
            time.sleep(0.3)
        small.htlc_signatures = {1: small.htlc_signatures}
        cluster.call_ledger("simminetransactions", [ClaimingChannel.build_htlc_claim(small, htlc)])
        cluster.call_ledger("simsetminfeerate", 250)
    cluster.call_ledger("simmine", 6)
    time.sleep(2)
    if restart_directory:
        start_wait(cluster, restart_directory)
    _, get_large_spend = close_channel(large)
    for _ in range(3):
        if poll_until(get_large_spend, 8):
            return None
        cluster.call_ledger("simmine", 1)
    return "expected a claim of the 490,000 sat part, whose preimage our evicted claim revealed, got none"
