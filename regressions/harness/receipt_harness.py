"""Interrupts a payment between the release of its receipt and the record of its preimage."""

import re
import socket
import threading
import time
from contextlib import suppress

from checks import require_true
from multi_part_harness import LinkProxy, insert_proxies, send_first_parts
from node_harness import poll_until
from peer import PEER
from taproot import hash_bytes

DEVICE_COUNT = 5


class LedgerProxy(LinkProxy):
    """While `is_gated` is set, each `getblockchaininfo` request waits for one of `permits`."""

    is_gated, permits = False, threading.Semaphore(0)

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while b"getblockchaininfo" in data and self.is_gated and not self.permits.acquire(timeout=0.01):
                    pass
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def read_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def find_preimage(cluster, payment_hash):
    data = re.sub(rb"\0{32,}", bytes(32), read_files(cluster.node_directory / "data/payments"))
    candidates = (data[index : index + 32] for index in range(len(data)))
    return next(candidate for candidate in candidates if hash_bytes(candidate) == payment_hash)


def interrupt_release(
    cluster, amounts_msat, first_expiry_blocks, receipt_voter_count, release_voter_count, before_release=None
):
    """Only the first `receipt_voter_count` voters get the receipt, and `release_voter_count` the preimage.

    `before_release` is called with both channels between the two. If it closes both, no voter need get the preimage.
    """
    proxies, ledger_url = insert_proxies(cluster), cluster.config["ledger"]["url"]
    ledger_proxy, config_path = LedgerProxy(ledger_url.rstrip("/")), cluster.node_directory / "config.toml"
    config_path.write_text(config_path.read_text().replace(ledger_url, f"http://{ledger_proxy.address}"))
    cluster.restart_node()
    large, small = send_first_parts(cluster, amounts_msat, first_expiry_blocks)
    payment_hash = large.peer.parties[PEER].updates[0]["add"]["payment_hash"]
    preimage = find_preimage(cluster, payment_hash)
    # A `ReceiptHeader`: the stage `Released`, an epoch, the hash and the number of sources.
    header_pattern = re.compile(b"\x01\x01.{40}" + re.escape(payment_hash) + b"\x02\0\0\0", re.DOTALL)

    def count_records(device_index):
        data = read_files(cluster.directory / f"device{device_index}/data")
        return data.count(preimage) + len(header_pattern.findall(data))

    def advance_to_receipt():
        ledger_proxy.permits.release()
        return poll_until(lambda: count_records(0), 1.5)

    # The node polls the ledger's tip between the receipt and the preimage.
    for proxy in proxies[receipt_voter_count:]:
        proxy.is_cut = True
    ledger_proxy.is_gated = True
    small.send_revocation()
    require_true(poll_until(advance_to_receipt, 9), "device0 has no receipt")
    require_true(poll_until(lambda: all(map(count_records, range(DEVICE_COUNT))), 5), "a device has no receipt")
    if before_release:
        before_release(large, small)
    time.sleep(1)

    def count_preimages(device_index):
        return read_files(cluster.directory / f"device{device_index}/data").count(preimage)

    preimage_counts = [count_preimages(index) for index in range(min(release_voter_count, DEVICE_COUNT))]

    def has_release():
        return all(count_preimages(index) > count for index, count in enumerate(preimage_counts))

    for proxy in proxies[release_voter_count:]:
        proxy.is_cut = True
    ledger_proxy.is_gated = False
    is_offline = all(channel.socket.fileno() < 0 for channel in (large, small))
    require_true(poll_until(has_release, 5 if is_offline else 30) or is_offline, "a device has no preimage record")
    return large, small, proxies
