"""A relay between the simulated peers and the node, which records each BOLT message in plaintext.

It terminates BOLT 8 on both sides with the test cluster's own keys.
"""

import socket
import struct
import threading
import time
from collections import defaultdict
from contextlib import suppress
from typing import Any

from blake3 import blake3
from pyln.proto.primitives import PrivateKey
from pyln.proto.wire import LightningConnection

from proxied_deployment import parse_port
from record import CONNECTED, DISCONNECTED, NODE, PEER
from session import Session

HANDSHAKE_TIMEOUT_S = 2
DIAL_TIMEOUT_S = 9
# The checks read only this many bytes of a message, by its type.
RECORDED_SIZES = {1: 400, 17: 400, 32: 330, 33: 330, 128: 86, 132: 34}


class ExactSocket:
    """`LightningConnection` expects that `recv` and `send` transfer all bytes."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection, self.send = connection, connection.sendall

    def recv(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (part := self.connection.recv(size - len(data))):
                raise ConnectionResetError
            data += part
        return data


def close_links(links: list[Any]) -> None:
    for link in links:
        with suppress(OSError):
            link.connection.connection.shutdown(socket.SHUT_RDWR)


class WireRelay:
    def __init__(self, session: Session, peer_count: int) -> None:
        self.session, self.node_ports = session, list(map(parse_port, session.cluster.peer_addresses.values()))
        node_seed = (session.cluster.directory / "node/keys.bin").read_bytes().split(b"\n", 1)[1][6:38]
        tag = b"identity/node-id"
        self.node_key = PrivateKey(blake3(struct.pack("<I", len(tag)) + tag, key=node_seed).digest())
        peer_seed = blake3(bytes(8), derive_key_context="lnquorum simulated peers v1").digest()
        keys = [PrivateKey(blake3(struct.pack("<Q", i) + b"node", key=peer_seed).digest()) for i in range(peer_count)]
        self.peer_keys = {key.public_key().serializeCompressed(): (index, key) for index, key in enumerate(keys)}
        # The current links of each peer, to the peer and to the node.
        self.links: dict[int, list[Any]] = defaultdict(list)
        self.lock, self.listener = threading.Lock(), socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_peers, daemon=True).start()

    def accept_peers(self) -> None:
        while True:
            threading.Thread(target=self.serve_peer, args=self.listener.accept()[:1], daemon=True).start()

    def dial_node(self, peer_key: Any) -> Any:
        """Connects to whichever host accepts, as a peer that knows both addresses would."""
        deadline = time.monotonic() + DIAL_TIMEOUT_S
        while time.monotonic() < deadline:
            for port in self.node_ports:
                with suppress(OSError):
                    connection = socket.create_connection(("127.0.0.1", port), HANDSHAKE_TIMEOUT_S)
                    link = LightningConnection(ExactSocket(connection), self.node_key.public_key(), peer_key, True)
                    link.shake()
                    connection.settimeout(None)
                    return link
            time.sleep(0.2)
        raise TimeoutError

    def serve_peer(self, connection: socket.socket) -> None:
        with connection, suppress(OSError):
            peer_link = LightningConnection(ExactSocket(connection), None, self.node_key, False)
            peer_link.shake()
            index, peer_key = self.peer_keys[peer_link.remote_pubkey.serializeCompressed()]
            links = [peer_link, self.dial_node(peer_key)]
            # A peer that has given up on this connection may already have another one.
            init_message = peer_link.read_message()
            with self.lock:
                close_links(self.links[index])
                self.links[index] = links
                self.session.write_event("message", peer=index, side=CONNECTED, data="")
            links[NODE].send_message(init_message)
            threading.Thread(target=self.copy_messages, args=(index, links, NODE), daemon=True).start()
            self.copy_messages(index, links, PEER)

    def copy_messages(self, index: int, links: list[Any], side: int) -> None:
        with suppress(OSError):
            while self.links[index] is links:
                message = links[side].read_message()
                with self.lock:
                    if self.links[index] is not links:
                        break
                    data = message[: RECORDED_SIZES.get(message[1], 99)].hex()
                    self.session.write_event("message", peer=index, side=side, data=data)
                links[1 - side].send_message(message)
        with self.lock:
            close_links(links)
            if self.links[index] is links:
                self.links[index] = []
                self.session.write_event("message", peer=index, side=DISCONNECTED, data="")
