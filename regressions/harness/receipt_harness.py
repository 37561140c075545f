"""Interrupts a payment between the certificate of its receipt and the record of its preimage."""

import json
import os
import re
import signal
import socket
import time
from contextlib import suppress

from checks import require_never, require_true, wait_until
from multi_part_harness import LinkProxy, insert_proxies, list_watchtower_pids, restore_links, send_first_parts
from node_actions import get_funding_spend
from node_harness import poll_until
from onchain_harness import ClaimingChannel
from peer import NODE, PEER
from processes import kill_and_wait
from taproot import hash_bytes

DEVICE_COUNT = 5
DESTINATION = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"


class LedgerProxy(LinkProxy):
    """Delays each `getblockchaininfo` request while the predicate `gate` is set and true."""

    gate = None

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while b"getblockchaininfo" in data and (gate := self.gate) and gate():
                    time.sleep(0.05)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def insert_ledger_proxy(cluster):
    """Routes the node's ledger calls through a `LedgerProxy`, from its next start on."""
    ledger_url, config_path = cluster.config["ledger"]["url"], cluster.node_directory / "config.toml"
    cluster.ledger_proxy = LedgerProxy(ledger_url.rstrip("/"))
    config_path.write_text(config_path.read_text().replace(ledger_url, f"http://{cluster.ledger_proxy.address}"))
    return cluster.ledger_proxy


def read_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def find_preimage(cluster, payment_hash):
    data = re.sub(rb"\0{32,}", bytes(32), read_files(cluster.node_directory / "data/payments"))
    candidates = (data[index : index + 32] for index in range(len(data)))
    return next(candidate for candidate in candidates if hash_bytes(candidate) == payment_hash)


def has_stored_receipt(cluster, device_index, payment_hash):
    """Searches the device's files for the start of a `Receipt` with two parts."""
    return payment_hash + b"\x02\0\0\0" in read_files(cluster.directory / f"device{device_index}/data")


def signal_watchtowers(cluster, signal_number):
    for pid in list_watchtower_pids(cluster):
        os.kill(pid, signal_number)


def resume_watchtowers(cluster):
    signal_watchtowers(cluster, signal.SIGCONT)


def resume_release(cluster):
    cluster.ledger_proxy.gate = None


def get_expiry(channel):
    return channel.peer.parties[PEER].updates[0]["add"]["cltv_expiry"]


def interrupt_release(
    cluster, amounts_msat, first_expiry_blocks, receipt_voter_count, release_voter_count, before_release=None
):
    """Only the first `receipt_voter_count` voters get the receipt, and `release_voter_count` the preimage.

    `before_release` is called with both channels between the two. If it closes both, no voter gets the preimage
    until `resume_release`. The watchtowers, which would publish the receipt, are paused until `resume_watchtowers`.
    """
    proxies, ledger_proxy = insert_proxies(cluster), insert_ledger_proxy(cluster)
    cluster.restart_node()
    large, small = send_first_parts(cluster, amounts_msat, first_expiry_blocks)
    payment_hash = large.peer.parties[PEER].updates[0]["add"]["payment_hash"]
    preimage = find_preimage(cluster, payment_hash)

    def read_device(device_index):
        return read_files(cluster.directory / f"device{device_index}/data")

    def has_receipt(device_index):
        return has_stored_receipt(cluster, device_index, payment_hash)

    def list_holders():
        return [index for index in range(DEVICE_COUNT) if preimage in read_device(index)]

    def cut_links(voter_count):
        for proxy in proxies[voter_count:]:
            proxy.is_cut = True

    # The node polls the ledger's tip after it has certified the receipt, and before it sends the preimage.
    signal_watchtowers(cluster, signal.SIGSTOP)
    cut_links(receipt_voter_count)
    ledger_proxy.gate = lambda: any(map(has_receipt, range(DEVICE_COUNT)))
    small.send_revocation()
    wait_until(lambda: all(map(has_receipt, range(DEVICE_COUNT))), "the receipt on every device")
    ledger_proxy.gate = lambda: True
    if before_release:
        before_release(large, small)
    if all(channel.socket.fileno() < 0 for channel in (large, small)):
        wait_until(lambda: cluster.call_node("get_info")["peer_count"] == 0, "the disconnection of both peers")
        require_never(list_holders, "a preimage record without a current ledger view", 3)
        return large, small, proxies

    # No event shows that the node has stored the certificate. If the cut precedes that, the node sends no preimage.
    expected_holders = set(range(min(release_voter_count, DEVICE_COUNT)))
    for delay_s in (1, 4, 7):
        time.sleep(delay_s)
        cut_links(release_voter_count)
        ledger_proxy.gate = None
        if poll_until(lambda: expected_holders.issubset(list_holders()), 20):
            holders = set(list_holders())
            require_true(holders == expected_holders, f"expected a preimage only on {expected_holders}, got {holders}")
            return large, small, proxies
        require_true(not list_holders(), f"expected the preimage on devices {expected_holders}, got {list_holders()}")
        ledger_proxy.gate = lambda: True
        restore_links(proxies[:receipt_voter_count])
        wait_until(lambda: cluster.call_node("get_info")["health"]["is_available"], "the node's quorum")
    raise AssertionError("no device has a preimage record")


def kill_watchtowers(channel, *_):
    """A `before_release` callback. A watchtower's poll would copy a minority's record to the other voters."""
    for pid in list_watchtower_pids(channel.cluster):
        kill_and_wait(pid)


def mine_to_height(cluster, height, voter_count=7):
    """Waits until `voter_count` voters have read the block at `height`."""

    # The node's links may be cut.
    def count_voters():
        status = json.loads(cluster.run_command("status", "--json", "--dir", cluster.directory / "watchtower"))
        return sum(voter["ledger_height"] == height for voter in status["voters"])

    cluster.call_ledger("simmine", height - cluster.get_height())
    wait_until(lambda: count_voters() >= voter_count, f"{voter_count} voters at height {height}")


def start_recovery(cluster):
    """Starts the sweep of devices 0 to 2, and waits for its first line of output."""
    rescue, plan = cluster.freeze_devices((0, 1, 2)), cluster.approve_plan((0, 1, 2), DESTINATION)
    print(next(cluster.start_process("recover", "sweep", "--dir", rescue, "--plan", plan, "--slot-count", 100)))


def mine_until_revealed(channel, close_timeout_s):
    """Returns whether a claim reveals the preimage of the only HTLC of `channel` within 6 blocks of our commitment."""
    cluster = channel.cluster
    # Without the preimage a close rescues nothing, so no commitment is broadcast.
    if not poll_until(lambda: get_funding_spend(channel), close_timeout_s):
        return False
    preimage = find_preimage(cluster, channel.peer.parties[PEER].updates[0]["add"]["payment_hash"])
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, NODE, 1)

    def get_claim():
        return cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")

    for _ in range(6):
        cluster.call_ledger("simmine", 1)
        if poll_until(get_claim, 8):
            return preimage.hex() in cluster.call_ledger("getrawtransaction", get_claim()["txid"])
    return False
