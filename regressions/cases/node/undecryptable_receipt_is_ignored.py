"""A watchtower that cannot decrypt a receipt must use a minority's record, also after the large part has timed out.

Only device0 gets the preimage, and the host of the node and the watchtower is lost. After the large part's timeout, the
operator adds a new watchtower by docs/operations.md.
--node-key: the operator replaces the node's key instead, and restarts the old watchtower.
--control: the operator only restarts the old watchtower.
"""

import re
import signal
import sys

from checks import wait_until
from htlc_timeout import confirm_htlc_timeout
from multi_part_harness import list_watchtower_pids, restore_links
from node_harness import run_scenario
from processes import kill_and_wait
from receipt_harness import interrupt_release, mine_until_revealed

LARGE_EXPIRY_BLOCKS, SMALL_EXPIRY_BLOCKS = 24, 200


def create_coordinator(cluster, name):
    """Returns the directory and the identity file of a new key."""
    directory, exchange, device = (cluster.directory / path for path in (f"new-{name}", "new-public", "device0"))
    output = cluster.run_command("setup", "verify", "--dir", device)
    fingerprint = re.search(r"Fingerprint: +(.*)", output)[1].strip()
    options = ("--ledger-url", cluster.config["ledger"]["url"], "--no-passphrase")
    cluster.run_command("setup", "init", "--dir", directory, "--exchange", exchange, "--name", name, *options)
    options = ("--manifest", device / "manifest.bin", "--fingerprint", fingerprint)
    cluster.run_command("setup", "join", "--dir", directory, *options)
    return directory, exchange / f"{name}.identity"


def check_invoice(cluster, is_control):
    def kill_watchtowers(*_):
        for pid in list_watchtower_pids(cluster):
            kill_and_wait(pid)

    def submit_admin_operation(*act):
        cluster.run_command(
            "approval", "submit", "--dir", cluster.directory / "device0", cluster.approve_admin_operation(*act)
        )

    amounts_msat = [490_000_000, 10_000_000]
    large, small, proxies = interrupt_release(cluster, amounts_msat, LARGE_EXPIRY_BLOCKS, 7, 1, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    close_height = cluster.get_height() + SMALL_EXPIRY_BLOCKS - 13
    cluster.call_ledger("simmine", LARGE_EXPIRY_BLOCKS)
    confirm_htlc_timeout(large)
    wait_until(
        lambda: {voter["ledger_height"] for voter in cluster.get_status()["voters"]} == {cluster.get_height()},
        "current ledger views",
    )
    directory = cluster.directory / "watchtower"
    if "--node-key" in sys.argv:
        submit_admin_operation("node-key", create_coordinator(cluster, "node")[1])
    elif not is_control:
        directory, identity_path = create_coordinator(cluster, "watchtower1")
        submit_admin_operation("watchtowers", "--add", identity_path)
    # Every close quorum now includes device0.
    for pid in cluster.voter_pids[5:]:
        kill_and_wait(pid)
    cluster.start_process("watchtower", "--dir", directory)
    cluster.call_ledger("simmine", close_height - cluster.get_height())
    return None if mine_until_revealed(small, 60) else "expected a claim of the 10,000 sat part, got none"


run_scenario(check_invoice)
