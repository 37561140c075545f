"""The few BOLT 1 and BOLT 2 encodings that the example needs."""

import secrets
import socket
import struct

from pyln.proto import wire

INIT, ERROR = 16, 17
OPEN_CHANNEL, ACCEPT_CHANNEL, FUNDING_CREATED, FUNDING_SIGNED, CHANNEL_READY = range(32, 37)
UPDATE_ADD_HTLC, UPDATE_FULFILL_HTLC, UPDATE_FAIL_HTLC = 128, 130, 131
COMMITMENT_SIGNED, REVOKE_AND_ACK, CHANNEL_REESTABLISH = 132, 133, 136

TAPROOT_ZERO_FEE, INDEPENDENT_SECRETS = 82, 266
# No peer can read this onion, so it fails the HTLC.
EMPTY_ONION = bytes(1366)

NODE_KEY = wire.PrivateKey(secrets.token_bytes(32))
NODE_ID: bytes = NODE_KEY.public_key().serializeCompressed()


def encode_features(*bits: int) -> bytes:
    return sum(1 << bit for bit in bits).to_bytes(max(bits) // 8 + 1, "big")


def encode_record(record_type: int, value: bytes) -> bytes:
    """Encodes a TLV record whose type and length are below 253."""
    return bytes([record_type, len(value)]) + value


class Reader:
    """Consumes the fields of one message."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_bytes(self, size: int) -> bytes:
        value, self.data = self.data[:size], self.data[size:]
        return value

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "big")

    def read_bigsize(self) -> int:
        first = self.read_integer(1)
        return first if first < 253 else self.read_integer(2 << (first - 253))

    def read_records(self) -> dict[int, bytes]:
        records = {}
        while self.data:
            record_type = self.read_bigsize()
            records[record_type] = self.read_bytes(self.read_bigsize())
        return records


class Connection:
    """A peer's BOLT 8 connection, after `init`."""

    def __init__(self, listener: socket.socket) -> None:
        self.socket, _ = listener.accept()
        self.socket.settimeout(listener.gettimeout())
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.transport = wire.LightningConnection(self.socket, None, NODE_KEY, is_initiator=False)
        self.transport.shake()
        self.node_id: bytes = self.transport.remote_pubkey.serializeCompressed()
        init = self.receive_message(INIT)
        init.read_bytes(init.read_integer(2))
        features = init.read_bytes(init.read_integer(2))
        self.send_message(INIT, struct.pack(">HH", 0, len(features)), features)

    def send_message(self, message_type: int, *fields: bytes) -> None:
        self.transport.send_message(struct.pack(">H", message_type) + b"".join(fields))

    def receive_message(self, expected_type: int) -> Reader:
        message = Reader(self.transport.read_message())
        message_type = message.read_integer(2)
        if message_type != expected_type:
            raise ConnectionError(f"expected type {expected_type}, got {message_type}: {message.data!r}")
        return message

    def close(self) -> None:
        self.socket.close()
