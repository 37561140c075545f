"""A single-key peer that builds every transaction from the BOLTs, and so verifies the cluster independently."""

import hashlib
import struct
from dataclasses import dataclass, field

from coincurve import PrivateKey, PublicKeyXOnly

from checks import Fields, require_true
from taproot import (
    ORDER,
    FundingKey,
    Nonce,
    Output,
    add_points,
    build_taproot_script,
    decode_scalar,
    encode_output,
    generate_scalar,
    hash_bytes,
    hash_leaf,
    hash_tagged,
    multiply_point,
    prefix_length,
    push_key,
    push_number,
)

NODE, PEER = 0, 1
NUMS_POINT = bytes.fromhex("02dca094751109d0bd055d03565874e8276dd53e926b44e3bd1bb6bf4bc130a279")
KEY_NAMES = ("funding_key", "revocation_basepoint", "payment_basepoint", "delayed_payment_basepoint", "htlc_basepoint")
CONFIG = {
    "dust_limit_sat": 354,
    "max_htlc_value_in_flight_msat": 2**64 - 1,
    "channel_reserve_sat": 10_000,
    "htlc_minimum_msat": 1,
    "to_self_delay": 144,
    "max_accepted_htlcs": 483,
}
ZERO_FEE_CONFIG = CONFIG | {"max_accepted_htlcs": 114}
SHARED_ANCHOR_SCRIPT, MAX_SHARED_ANCHOR_SAT = bytes.fromhex("51024e73"), 240
PEER_SCRIPT = b"\x00\x14" + bytes(range(20))
FEE_UPDATE = {"feerate_per_kw": 2_000}


@dataclass
class FundingSpend:
    """A transaction whose only input is the funding output."""

    outpoint: bytes
    funding_output: Output
    sequence: int
    lock_time: int
    outputs: list[Output]
    version: int = 2

    def encode_transaction(self, signature: bytes = b"") -> bytes:
        outputs = bytes([len(self.outputs)]) + b"".join(map(encode_output, self.outputs))
        body = b"\x01" + self.outpoint + struct.pack("<BI", 0, self.sequence) + outputs
        body = b"\x00\x01" + body + b"\x01" + prefix_length(signature) if signature else body
        return struct.pack("<I", self.version) + body + struct.pack("<I", self.lock_time)

    def compute_txid(self) -> bytes:
        return hash_bytes(hash_bytes(self.encode_transaction()))

    def compute_sighash(self) -> bytes:
        spent, sequence = encode_output(self.funding_output), struct.pack("<I", self.sequence)
        parts = (self.outpoint, spent[:8], spent[8:], sequence, b"".join(map(encode_output, self.outputs)))
        header = struct.pack("<HII", 0, self.version, self.lock_time)
        return hash_tagged("TapSighash", header, *map(hash_bytes, parts), bytes(5))


@dataclass
class Party:
    keys: Fields
    config: Fields
    points: list[bytes] = field(default_factory=list)
    # Each update has the fields of the gRPC message `Update`.
    updates: list[Fields] = field(default_factory=list)
    # For each commitment of this party, how many updates of NODE and of PEER it includes.
    commitments: list[list[int]] = field(default_factory=list)
    revoked_count: int = 0


class Peer:
    """A single-key channel peer with the BOLT 2 state of both parties."""

    def __init__(self, funder: int, funding_sat: int, push_msat: int, feerate_per_kw: int, config: Fields) -> None:
        self.funder, self.funding_sat = funder, funding_sat
        self.push_msat, self.feerate_per_kw = push_msat, feerate_per_kw
        self.is_zero_fee = feerate_per_kw == 0
        self.default_config = ZERO_FEE_CONFIG if self.is_zero_fee else CONFIG
        self.secret_keys = {name: generate_scalar() for name in KEY_NAMES}
        self.secrets = [generate_scalar(), generate_scalar()]
        keys = {name: multiply_point(secret) for name, secret in self.secret_keys.items()}
        self.parties = [
            Party({}, {}),
            Party(keys, self.default_config | config, list(map(multiply_point, self.secrets))),
        ]
        self.nonce, self.node_nonce = Nonce(), b""
        self.funding_txid, self.funding_index = b"", 0
        self.signed_commitments: dict[int, bytes] = {}
        # The cluster's partial signature, its nonce, the peer's nonce and the sighash.
        self.partial_signatures: list[tuple[bytes, bytes, bytes, bytes]] = []

    def set_node(self, keys: Fields, config: Fields, first_point: bytes, nonce: bytes) -> None:
        self.parties[NODE], self.node_nonce = Party(keys, config, [first_point]), nonce
        self.funding_key = FundingKey(*(party.keys["funding_key"] for party in self.parties))

    def renew_nonce(self) -> bytes:
        self.nonce = Nonce()
        return self.nonce.encode_public()

    def append_commitment(self, owner: int) -> int:
        """Appends the next commitment of `owner`, and returns its number."""
        signer = self.parties[1 - owner]
        counts = list(signer.commitments[signer.revoked_count]) if signer.commitments else [0, 0]
        counts[1 - owner] = len(signer.updates)
        self.parties[owner].commitments.append(counts)
        return len(self.parties[owner].commitments) - 1

    def is_commitment_due(self, owner: int) -> bool:
        party, signer = self.parties[owner], self.parties[1 - owner]
        acknowledged_count = signer.commitments[signer.revoked_count][owner]
        newest = party.commitments[-1]
        has_changes = (newest[owner], newest[1 - owner]) != (acknowledged_count, len(signer.updates))
        return has_changes and party.revoked_count == len(party.commitments) - 1

    def compute_state(self, owner: int, number: int) -> tuple[list[int], int, list[tuple[int, Fields]]]:
        """Returns the balances in msat, the feerate, and the HTLCs with their offerers."""
        balances = [self.push_msat, self.push_msat]
        balances[self.funder] = self.funding_sat * 1000 - self.push_msat
        feerate_per_kw, htlcs = self.feerate_per_kw, {}
        logs = [
            p.updates[:count] for p, count in zip(self.parties, self.parties[owner].commitments[number], strict=True)
        ]
        for sender, log in enumerate(logs):
            for htlc_id, htlc in enumerate(update["add"] for update in log if "add" in update):
                htlcs[sender, htlc_id] = htlc
                balances[sender] -= htlc["amount_msat"]
        for sender, log in enumerate(logs):
            for update in log:
                feerate_per_kw = update.get("feerate_per_kw", feerate_per_kw)
                if "fulfill" in update:
                    balances[sender] += htlcs.pop((1 - sender, update["fulfill"]["htlc_id"]))["amount_msat"]
                elif "fail" in update:
                    balances[1 - sender] += htlcs.pop((1 - sender, update["fail"]))["amount_msat"]
        return balances, feerate_per_kw, [(offerer, htlc) for (offerer, _), htlc in htlcs.items()]

    def build_spend(self, sequence: int, lock_time: int, outputs: list[Output]) -> FundingSpend:
        outpoint = self.funding_txid + struct.pack("<I", self.funding_index)
        return FundingSpend(outpoint, (self.funding_sat, self.funding_key.script), sequence, lock_time, outputs)

    def derive_key(self, side: int, name: str, point: bytes) -> bytes:
        base = self.parties[side].keys[name]
        return add_points(base, multiply_point(decode_scalar(hash_bytes(point, base))))

    def build_htlc_leaves(self, htlc: Fields, is_offered: bool, local_push: bytes, remote_push: bytes) -> list[bytes]:
        """Returns the leaf of the HTLC transaction, and the leaf that the remote party spends."""
        hash_check = b"\x82\x01\x20\x88\xa9\x14" + hashlib.new("ripemd160", htlc["payment_hash"]).digest()
        both_checks, remote_check = local_push + b"\xad" + remote_push + b"\xac", remote_push + b"\xad"
        if not is_offered:
            delay = b"" if self.is_zero_fee else b"\x51\xb2\x69"
            timeout_leaf = remote_check + delay + push_number(htlc["cltv_expiry"]) + b"\xb1"
            return [hash_check + b"\x88" + both_checks, timeout_leaf]
        if self.is_zero_fee:
            return [both_checks, remote_check + hash_check + b"\x87"]
        return [both_checks, hash_check + b"\x88" + remote_check + b"\x51\xb2"]

    def build_commitment(self, owner: int, number: int) -> tuple[FundingSpend, list[bytes]]:
        """Returns the commitment and the sighashes of its HTLC transactions."""
        party, other = self.parties[owner], self.parties[1 - owner]
        point, base = party.points[number], other.keys["revocation_basepoint"]
        revocation_key = add_points(
            multiply_point(decode_scalar(hash_bytes(base, point)), base),
            multiply_point(decode_scalar(hash_bytes(point, base)), point),
        )
        delayed_key, remote_key = self.derive_key(owner, KEY_NAMES[3], point), other.keys["payment_basepoint"]
        local_push, remote_push = (push_key(self.derive_key(s, KEY_NAMES[4], point)) for s in (owner, 1 - owner))
        delay_leaf = push_key(delayed_key) + b"\xad" + push_number(other.config["to_self_delay"]) + b"\xb2"
        revoke_leaf = push_key(delayed_key) + b"\x75" + push_key(revocation_key) + b"\xac"
        remote_leaf = push_key(remote_key) + b"\xad\x51\xb2"
        delayed_script = build_taproot_script(revocation_key, delay_leaf)

        balances, feerate_per_kw, htlcs = self.compute_state(owner, number)
        dust_sat = party.config["dust_limit_sat"]
        htlcs = [(offerer, htlc) for offerer, htlc in htlcs if htlc["amount_msat"] // 1000 >= dust_sat]
        amounts_sat = [balance // 1000 for balance in balances]
        if not self.is_zero_fee:
            amounts_sat[self.funder] -= (968 + 172 * len(htlcs)) * feerate_per_kw // 1000 + 660
        # Amount, script, expiry, second-level leaf and second-level lock time.
        rows: list[tuple[int, bytes, int, bytes, int]] = []
        for amount_sat, zero_fee_script, leaves, anchor_key in (
            (amounts_sat[owner], delayed_script, [delay_leaf, revoke_leaf], delayed_key),
            (amounts_sat[1 - owner], build_taproot_script(remote_key), [remote_leaf], remote_key),
        ):
            if amount_sat >= dust_sat:
                script = zero_fee_script if self.is_zero_fee else build_taproot_script(NUMS_POINT, *leaves)
                rows.append((amount_sat, script, 0, b"", 0))
            if not self.is_zero_fee and (amount_sat >= dust_sat or htlcs):
                rows.append((330, build_taproot_script(anchor_key, b"\x60\xb2"), 0, b"", 0))
        for offerer, htlc in htlcs:
            leaf, other_leaf = self.build_htlc_leaves(htlc, offerer == owner, local_push, remote_push)
            script, expiry = build_taproot_script(revocation_key, leaf, other_leaf), htlc["cltv_expiry"]
            rows.append((htlc["amount_msat"] // 1000, script, expiry, leaf, expiry if offerer == owner else 0))
        if self.is_zero_fee:
            trimmed_sat = self.funding_sat - sum(row[0] for row in rows)
            rows.append((min(trimmed_sat, MAX_SHARED_ANCHOR_SAT), SHARED_ANCHOR_SCRIPT, 0, b"", 0))
        rows.sort()

        basepoints = (self.parties[side].keys["payment_basepoint"] for side in (self.funder, 1 - self.funder))
        obscured = number ^ int.from_bytes(hash_bytes(*basepoints)[26:])
        spend = self.build_spend(0x80 << 24 | obscured >> 24, 0x20 << 24 | obscured & 0xFFFFFF, [r[:2] for r in rows])
        spend.version = 3 if self.is_zero_fee else 2
        return spend, [
            hash_tagged(
                "TapSighash",
                struct.pack("<BBIIB32sI", 0, 0x83, spend.version, lock_time, 2, spend.compute_txid(), index),
                encode_output((amount_sat, script)) + struct.pack("<I", 0 if self.is_zero_fee else 1),
                hash_bytes(encode_output((amount_sat, delayed_script))),
                hash_leaf(leaf) + b"\x00\xff\xff\xff\xff",
            )
            for index, (amount_sat, script, _, leaf, lock_time) in enumerate(rows)
            if leaf
        ]

    def sign_spend(self, spend: FundingSpend, nonce: Nonce, node_nonce: bytes) -> bytes:
        return self.funding_key.sign_partial(
            spend.compute_sighash(), self.secret_keys["funding_key"], nonce, node_nonce
        )

    def complete_spend(self, spend: FundingSpend, nonce: Nonce, node_partial: bytes, node_nonce: bytes) -> bytes:
        """Verifies `node_partial`, and returns the signed transaction."""
        sighash, nonces = spend.compute_sighash(), [node_nonce, nonce.encode_public()]
        self.partial_signatures.append((node_partial, nonces[0], nonces[1], sighash))
        partials = [node_partial, self.sign_spend(spend, nonce, node_nonce)]
        return spend.encode_transaction(self.funding_key.combine_partials(sighash, partials, nonces))

    def sign_commitment(self, number: int) -> Fields:
        """Returns `CommitmentSignatures` for the node's commitment `number`, with a new nonce."""
        (spend, sighashes), nonce = self.build_commitment(NODE, number), Nonce()
        tweak = hash_bytes(self.parties[NODE].points[number], self.parties[PEER].keys["htlc_basepoint"])
        htlc_key = PrivateKey.from_int((self.secret_keys["htlc_basepoint"] + decode_scalar(tweak)) % ORDER)
        return {
            "partial_signature": self.sign_spend(spend, nonce, self.node_nonce),
            "nonce": nonce.encode_public(),
            "htlc_signatures": [htlc_key.sign_schnorr(sighash) for sighash in sighashes],
        }

    def verify_commitment(self, number: int, partial: bytes, nonce: bytes, htlc_signatures: list[bytes]) -> None:
        spend, sighashes = self.build_commitment(PEER, number)
        self.signed_commitments[number] = self.complete_spend(spend, self.nonce, partial, nonce)
        key = PublicKeyXOnly(self.derive_key(NODE, "htlc_basepoint", self.parties[PEER].points[number])[1:])
        is_valid = len(sighashes) == len(htlc_signatures) and all(map(key.verify, htlc_signatures, sighashes))
        require_true(is_valid, f"the HTLC signatures of commitment {number} are invalid")

    def revoke_commitment(self) -> Fields:
        """Returns the fields of `ValidateCounterpartyRevocationRequest`, and renews the nonce."""
        party = self.parties[PEER]
        self.secrets.append(generate_scalar())
        party.points.append(multiply_point(self.secrets[-1]))
        party.revoked_count += 1
        self.renew_nonce()
        return {
            "commitment_number": party.revoked_count - 1,
            "per_commitment_secret": self.secrets[party.revoked_count - 1].to_bytes(32),
            "next_per_commitment_point": party.points[-1],
        }

    def verify_revocation(self, secret: bytes, next_point: bytes, nonce: bytes) -> None:
        party = self.parties[NODE]
        is_valid = multiply_point(decode_scalar(secret)) == party.points[party.revoked_count]
        require_true(is_valid, f"the secret of commitment {party.revoked_count} does not match its point")
        party.points.append(next_point)
        party.revoked_count, self.node_nonce = party.revoked_count + 1, nonce

    def build_closing(self, closer: int, fee_sat: int, node_script: bytes) -> FundingSpend:
        balances = self.compute_state(PEER, -1)[0]
        amounts_sat = [balance // 1000 - fee_sat * (side == closer) for side, balance in enumerate(balances)]
        return self.build_spend(0xFFFFFFFD, 0, sorted(zip(amounts_sat, (node_script, PEER_SCRIPT), strict=True)))


def build_addition(amount_msat: int, cltv_expiry: int, preimage: bytes = bytes(32), **backing: object) -> Fields:
    htlc = {"amount_msat": amount_msat, "payment_hash": hash_bytes(preimage), "cltv_expiry": cltv_expiry}
    return {"add": htlc | ({"backing": backing} if backing else {})}


def build_fulfillment(htlc_id: int, preimage: bytes = bytes(32)) -> Fields:
    return {"fulfill": {"htlc_id": htlc_id, "preimage": preimage}}
