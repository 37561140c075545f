"""A node with a replaced key fails one part of a certified receipt, although a watchtower can claim the other.

The node crashes while only device0 has the preimage. The operator replaces the node's key, and starts the new node
while device0 is paused. That device resumes after the peer of the large part has reconnected.
--control: no voter gets the preimage, and each part must fail one block before its expiry.
"""

import re
import signal

from multi_part_harness import pause_processes, restore_links, settle_part
from node_harness import pause_voters, run_scenario
from ports import reserve_port
from receipt_harness import get_expiry, interrupt_release, kill_watchtowers, mine_to_height

EXPIRY_BLOCKS = 40


def replace_node_key(cluster):
    """Follows docs/operations.md#a-compromised-node."""
    directory, exchange, device = (cluster.directory / path for path in ("new-node", "new-public", "device0"))
    fingerprint = re.search(r"Fingerprint: +(.*)", cluster.run_command("setup", "verify", "--dir", device))[1].strip()
    options = ("--ledger-url", cluster.config["ledger"]["url"], "--no-passphrase")
    cluster.run_command("setup", "init", "--dir", directory, "--exchange", exchange, "--name", "node", *options)
    options = ("--manifest", device / "manifest.bin", "--fingerprint", fingerprint)
    cluster.run_command("setup", "join", "--dir", directory, *options)
    cluster.run_command(
        "approval", "submit", "--dir", device, cluster.approve_admin_operation("node-key", exchange / "node.identity")
    )
    cluster.settings_version += 1
    config_text = (directory / "config.toml").read_text()
    for key in ("peer_listen", "control_listen"):
        cluster.config["node"][key] = address = f"127.0.0.1:{reserve_port()}"
        config_text = re.sub(f'{key} = ".*"', f'{key} = "{address}"', config_text)
    (directory / "config.toml").write_text(config_text)
    cluster.run_command("setup", "inherit-node-id", "--dir", directory, "--from", cluster.node_directory)
    cluster.node_directory = directory


def check_invoice(cluster, is_control):
    amounts_msat, holder_count = [490_000_000, 10_000_000], 0 if is_control else 1
    large, small, proxies = interrupt_release(cluster, amounts_msat, EXPIRY_BLOCKS, 7, holder_count, kill_watchtowers)
    cluster.stop_last_process(signal.SIGKILL)
    restore_links(proxies)
    replace_node_key(cluster)
    with pause_voters(cluster, 1):
        cluster.spawn_node()
        if removal := settle_part(large, 6):
            return f"expected a pending large part while a watchtower can disclose the receipt, got {removal}"
    if is_control:
        mine_to_height(cluster, get_expiry(large) - 1)
        settle_part(large, 60)
        mine_to_height(cluster, get_expiry(small) - 1)
    # A read takes the first five responses, so two other voters pause to make it include device0.
    else:
        mine_to_height(cluster, cluster.get_height())
        with pause_processes(cluster.voter_pids[5:]):
            settle_part(large, 60)
    removals, expected = [settle_part(channel, 60) for channel in (large, small)], "fail" if is_control else "fulfill"
    return None if removals == [expected] * 2 else f"expected {expected} for both parts, got {removals}"


run_scenario(check_invoice)
