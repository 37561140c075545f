"""A watchtower that is added after the decision on a payment claims none of its parts.

Both peers are offline. The operator replaces the lost watchtower, and the node is lost once it has published the
receipt, which the added watchtower cannot decrypt.
--control: the node restarts after the amendment.
"""

import re
import signal

from node_harness import poll_until, run_scenario
from peer import PEER
from receipt_harness import (
    DEVICE_COUNT,
    find_preimage,
    interrupt_release,
    kill_watchtowers,
    mine_until_revealed,
    read_files,
    resume_release,
)

EXPIRY_BLOCKS, CLOSE_MARGIN_BLOCKS = 24, 13


def disconnect_peers(*channels):
    kill_watchtowers(*channels)
    for channel in channels:
        channel.socket.close()


def check_invoice(cluster, is_control):
    large, _, _ = interrupt_release(cluster, [490_000_000, 10_000_000], EXPIRY_BLOCKS, 7, 7, disconnect_peers)
    directory, exchange, device = (cluster.directory / name for name in ("added", "added-public", "device0"))
    fingerprint = re.search(r"Fingerprint: +(.*)", cluster.run_command("setup", "verify", "--dir", device))[1].strip()
    options = ("--name", "watchtower1", "--ledger-url", cluster.config["ledger"]["url"], "--no-passphrase")
    cluster.run_command("setup", "init", "--dir", directory, "--exchange", exchange, *options)
    options = ("--manifest", device / "manifest.bin", "--fingerprint", fingerprint)
    cluster.run_command("setup", "join", "--dir", directory, *options)
    proposal = cluster.approve_admin_operation("watchtowers", "--add", exchange / "watchtower1.identity")
    cluster.run_command("approval", "submit", "--dir", device, proposal)
    resume_release(cluster)
    if is_control:
        cluster.stop_last_process()
        cluster.start_process("node", "--dir", cluster.node_directory)

    preimage = find_preimage(cluster, large.peer.parties[PEER].updates[0]["add"]["payment_hash"])
    paths = [cluster.directory / f"device{index}/data" for index in range(DEVICE_COUNT)]
    print("published:", poll_until(lambda: all(preimage in read_files(path) for path in paths), 40))
    cluster.stop_last_process(signal.SIGKILL)
    cluster.start_process("watchtower", "--dir", directory)
    cluster.call_ledger("simmine", EXPIRY_BLOCKS - CLOSE_MARGIN_BLOCKS)
    return None if mine_until_revealed(large, 60) else "expected a claim of the 490,000 sat part, got none"


run_scenario(check_invoice)
