"""BOLT 4 packets, return packets and `channel_update`, on the Sphinx code of Core Lightning's pyln-proto.

That package has no return packets, so they are assembled here from its keys.
"""

import hashlib
import hmac
import struct
from dataclasses import astuple, dataclass

from coincurve import PrivateKey, PublicKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact
from cryptography.hazmat.primitives.ciphers import Cipher
from cryptography.hazmat.primitives.ciphers.algorithms import ChaCha20
from pyln.proto import onion, wire

from checks import CheckError, require_true

AMOUNT, EXPIRY, SHORT_CHANNEL_ID, PAYMENT_DATA = 2, 4, 6, 8
CHANNEL_UPDATE = 258
UPDATE_FLAG = 0x1000
UPDATE_FORMAT = ">8sIBBHQIIQ"
# The size of the fields before `channel_update`, by failure code.
DATA_SIZES = {0x1007: 0, 0x100B: 8, 0x100C: 8, 0x100D: 4, 0x100E: 0}
Records = dict[int, bytes]
# A node id, and the records of its payload.
Hop = tuple[bytes, Records]


def encode_truncated(value: int) -> bytes:
    return value.to_bytes(8).lstrip(b"\0")


def build_forward_payload(alias: bytes, amount_msat: int, expiry: int) -> Records:
    return {AMOUNT: encode_truncated(amount_msat), EXPIRY: encode_truncated(expiry), SHORT_CHANNEL_ID: alias}


def build_final_payload(amount_msat: int, expiry: int, secret: bytes = bytes(32), total_msat: int = 0) -> Records:
    """`total_msat` defaults to `amount_msat`."""
    payment_data = secret + encode_truncated(total_msat or amount_msat)
    return {AMOUNT: encode_truncated(amount_msat), EXPIRY: encode_truncated(expiry), PAYMENT_DATA: payment_data}


def encode_payload(records: Records) -> bytes:
    payload = onion.TlvPayload()
    for tlv_type, value in sorted(records.items()):
        payload.add_field(tlv_type, value)
    return bytes(payload.to_bytes())


def apply_stream(key: bytes, data: bytes | bytearray) -> bytes:
    return Cipher(ChaCha20(key, bytes(16)), None).encryptor().update(data)


def apply_stream_in_place(key: bytes, buffer: bytearray) -> None:
    buffer[:] = apply_stream(key, buffer)


# pyln-proto 26.12 passes one buffer as input and output, which current releases of `cryptography` refuse.
onion.chacha20_stream = apply_stream_in_place


class SentOnion:
    """A new packet, and the keys with which its sender reads failures."""

    def __init__(self, hops: list[Hop], payment_hash: bytes) -> None:
        sphinx_hops = [onion.SphinxHop(wire.PublicKey(node_id), encode_payload(records)) for node_id, records in hops]
        self.path = onion.SphinxPath(sphinx_hops, payment_hash)
        # pyln-proto 26.12 sizes the filler by the hops after the first, and BOLT 4 by those before the last.
        filler = self.path.get_filler()[: sum(map(len, sphinx_hops[:-1]))]
        self.path.get_filler = lambda: filler
        self.packet = bytes(self.path.compile().to_bin())

    def decode_failure(self, reason: bytes) -> tuple[int, bytes]:
        """Returns the index of the hop that has built `reason`, and its message."""
        for hop_index, parameters in enumerate(self.path.get_hop_params()):
            reason = apply_stream(parameters.keys.ammag, reason)
            if hmac.digest(parameters.keys.um, reason[32:], "sha256") == reason[:32]:
                require_true(len(reason) == 292, f"expected a return packet of 292 bytes, got {len(reason)}")
                return hop_index, reason[34 : 34 + int.from_bytes(reason[32:34])]
        raise CheckError("no hop has authenticated the failure")


class ReceivedOnion:
    """A packet as the hop with `node_key` reads it."""

    def __init__(self, packet: bytes, node_key: int, payment_hash: bytes) -> None:
        routing, key = onion.RoutingOnion.from_bin(packet), wire.PrivateKey(node_key.to_bytes(32))
        payload, next_onion = routing.unwrap(key, payment_hash)
        self.records: Records = {field.typenum: field.value for field in payload.fields}
        self.is_final = next_onion is None
        self.keys = onion.generate_keyset(onion.ecdh(key, routing.ephemeralkey))

    def build_reason(self, message: bytes) -> bytes:
        body = len(message).to_bytes(2) + message + (256 - len(message)).to_bytes(2) + bytes(256 - len(message))
        return apply_stream(self.keys.ammag, hmac.digest(self.keys.um, body, "sha256") + body)


@dataclass
class ChannelUpdate:
    short_channel_id: bytes
    timestamp: int
    message_flags: int
    channel_flags: int
    cltv_expiry_delta: int
    htlc_minimum_msat: int
    fee_base_msat: int
    fee_proportional_millionths: int
    htlc_maximum_msat: int


def parse_update(body: bytes, node_id: bytes) -> ChannelUpdate:
    """Requires the signature of `node_id`. `body` lacks the message type."""
    signature = cdata_to_der(deserialize_compact(body[:64]))
    # `verify` hashes once more.
    is_valid = PublicKey(node_id).verify(signature, hashlib.sha256(body[64:]).digest())
    require_true(is_valid, "channel_update has an invalid signature")
    return ChannelUpdate(*struct.unpack_from(UPDATE_FORMAT, body, 96))


def split_failure(message: bytes, node_id: bytes) -> tuple[bytes, ChannelUpdate | None]:
    """Returns a failure's code with its data, and its `channel_update`, which a code with that flag must have."""
    code = int.from_bytes(message[:2])
    if not code & UPDATE_FLAG:
        return message, None
    end = 2 + DATA_SIZES[code]
    expected_header = struct.pack(">HH", len(message) - end - 2, CHANNEL_UPDATE)
    require_true(message[end : end + 4] == expected_header, f"expected a channel_update, got {message.hex()}")
    return message[:end], parse_update(message[end + 4 :], node_id)


def sign_update(update: ChannelUpdate, chain_hash: bytes, node_key: int) -> bytes:
    content = chain_hash + struct.pack(UPDATE_FORMAT, *astuple(update))
    return PrivateKey.from_int(node_key).sign_recoverable(hashlib.sha256(content).digest())[:64] + content
