"""Keys, scripts and signatures of BIP 327 and BIP 341. A point is its 33-byte encoding."""

import hashlib
import os
import struct
from dataclasses import dataclass, field

from coincurve import PublicKey, PublicKeyXOnly

from checks import require_true

Output = tuple[int, bytes]
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def hash_bytes(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def hash_tagged(tag: str, *parts: bytes) -> bytes:
    return hash_bytes(hash_bytes(tag.encode()) * 2, *parts)


def decode_scalar(data: bytes) -> int:
    return int.from_bytes(data) % ORDER


def generate_scalar() -> int:
    return decode_scalar(os.urandom(32))


def multiply_point(scalar: int, point: bytes = b"") -> bytes:
    """Multiplies `point`, or the generator if `point` is empty."""
    encoded = (scalar % ORDER).to_bytes(32)
    return (PublicKey(point).multiply(encoded) if point else PublicKey.from_secret(encoded)).format()


def add_points(*points: bytes) -> bytes:
    return PublicKey.combine_keys([PublicKey(point) for point in points]).format()


def get_parity_sign(point: bytes) -> int:
    return 1 if point[0] == 2 else -1


def tweak_key(key: bytes, root: bytes = b"") -> tuple[bytes, int]:
    """Returns the taproot output key and its tweak."""
    tweak = decode_scalar(hash_tagged("TapTweak", key[1:], root))
    return add_points(b"\x02" + key[1:], multiply_point(tweak)), tweak


def prefix_length(data: bytes) -> bytes:
    return bytes([len(data)]) + data


def hash_leaf(script: bytes) -> bytes:
    return hash_tagged("TapLeaf", b"\xc0", prefix_length(script))


def build_taproot_script(key: bytes, *scripts: bytes) -> bytes:
    leaves = sorted(map(hash_leaf, scripts))
    root = hash_tagged("TapBranch", *leaves) if len(leaves) == 2 else b"".join(leaves)
    return b"\x51\x20" + tweak_key(key, root)[0][1:]


def decode_taproot_address(address: str) -> bytes:
    """Returns the script of a bech32m address, without verifying the checksum."""
    digits = address.rpartition("1")[2][1:-6]
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(digit):05b}" for digit in digits)
    return b"\x51\x20" + int(bits[:256], 2).to_bytes(32)


def push_key(key: bytes) -> bytes:
    return prefix_length(key[1:])


def push_number(number: int) -> bytes:
    if number <= 16:
        return bytes([0x50 + number if number else 0])
    return prefix_length(number.to_bytes(number.bit_length() // 8 + 1, "little"))


def encode_output(output: Output) -> bytes:
    return struct.pack("<Q", output[0]) + prefix_length(output[1])


@dataclass
class Nonce:
    secrets: tuple[int, int] = field(default_factory=lambda: (generate_scalar(), generate_scalar()))

    def encode_public(self) -> bytes:
        return b"".join(map(multiply_point, self.secrets))


class FundingKey:
    """The MuSig2 aggregate of two funding keys, with the BIP 86 tweak."""

    def __init__(self, *keys: bytes) -> None:
        first, second = sorted(keys)
        list_hash = hash_tagged("KeyAgg list", first, second)
        self.coefficients = {first: decode_scalar(hash_tagged("KeyAgg coefficient", list_hash, first)), second: 1}
        internal_key = add_points(multiply_point(self.coefficients[first], first), second)
        self.key, self.tweak = tweak_key(internal_key)
        self.key_sign = get_parity_sign(internal_key) * get_parity_sign(self.key)
        self.script = b"\x51\x20" + self.key[1:]

    def compute_session(self, sighash: bytes, *nonces: bytes) -> tuple[int, bytes, int]:
        """Returns the nonce coefficient, the final nonce and the challenge."""
        first, second = add_points(*(n[:33] for n in nonces)), add_points(*(n[33:] for n in nonces))
        coefficient = decode_scalar(hash_tagged("MuSig/noncecoef", first, second, self.key[1:], sighash))
        point = add_points(first, multiply_point(coefficient, second))
        return coefficient, point, decode_scalar(hash_tagged("BIP0340/challenge", point[1:], self.key[1:], sighash))

    def sign_partial(self, sighash: bytes, secret: int, nonce: Nonce, other_nonce: bytes) -> bytes:
        coefficient, point, challenge = self.compute_session(sighash, nonce.encode_public(), other_nonce)
        nonce_term = get_parity_sign(point) * (nonce.secrets[0] + coefficient * nonce.secrets[1])
        key_term = challenge * self.key_sign * self.coefficients[multiply_point(secret)] * secret
        return ((nonce_term + key_term) % ORDER).to_bytes(32)

    def combine_partials(self, sighash: bytes, partials: list[bytes], nonces: list[bytes]) -> bytes:
        _, point, challenge = self.compute_session(sighash, *nonces)
        total = sum(map(decode_scalar, partials)) + challenge * get_parity_sign(self.key) * self.tweak
        signature = point[1:] + (total % ORDER).to_bytes(32)
        require_true(PublicKeyXOnly(self.key[1:]).verify(signature, sighash), "the partial signature is invalid")
        return signature
