"""Kills the node after every voter has a receipt's preimage, while only chosen voters get its next requests."""

import signal
import socket
import time
from contextlib import suppress

import multi_part_harness
from checks import wait_until
from multi_part_harness import LinkProxy, insert_proxies, send_first_parts
from onchain_harness import ClaimingChannel
from peer import PEER
from receipt_harness import find_preimage, kill_watchtowers, read_files


class ResponseProxy(LinkProxy):
    """Delays the responses while the predicate `gate` is true, and discards the requests while `is_cut` is set."""

    gate = None

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            is_response = source.getpeername()[1] == self.port
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while is_response and (gate := self.gate) and gate():
                    time.sleep(0.02)
                if is_response or not self.is_cut:
                    destination.sendall(data)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def interrupt_mark(cluster, amounts_msat, marked_count, first_expiry_blocks=24):
    """Every voter gets the preimage, and the first `marked_count` the node's next requests. Kills the watchtowers."""
    multi_part_harness.LinkProxy = ResponseProxy
    proxies = insert_proxies(cluster)
    cluster.restart_node()
    first, second = send_first_parts(cluster, amounts_msat, first_expiry_blocks)
    preimage = find_preimage(cluster, get_addition(first)["payment_hash"])
    names = [f"device{index}" for index in range(5)] + ["witness0", "witness1"]
    holders = set()

    def has_preimage(name):
        if name not in holders and preimage in read_files(cluster.directory / name / "data"):
            holders.add(name)
        return name in holders

    for name, proxy in zip(names, proxies, strict=False):
        proxy.gate = lambda name=name: has_preimage(name)
    kill_watchtowers(first)
    second.send_revocation()
    wait_until(lambda: all(map(has_preimage, names[: len(proxies)])), "the preimage on every voter")
    time.sleep(0.2)
    if marked_count:
        for proxy in proxies[marked_count:]:
            proxy.is_cut = True
        for proxy in proxies:
            proxy.gate = None
        time.sleep(2)
    cluster.stop_last_process(signal.SIGKILL)
    for proxy in proxies:
        proxy.gate, proxy.is_cut = None, False
    return first, second, preimage


def get_addition(channel):
    return channel.peer.parties[PEER].updates[0]["add"]


def is_claim_broadcast(channel, preimage):
    """Tells whether a spend of the HTLC output of the peer's commitment 1 has `preimage`."""
    txid, (htlc,) = ClaimingChannel.list_htlc_outputs(channel, PEER, 1)
    claim = channel.cluster.call_ledger("simgetspend", f"{txid}:{htlc['vout']}")
    return bool(claim) and preimage.hex() in channel.cluster.call_ledger("getrawtransaction", claim["txid"])


def start_watchtower(cluster):
    cluster.start_process("watchtower", "--dir", cluster.directory / "watchtower")
