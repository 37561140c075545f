"""Opens, updates, reconnects and force-closes a channel through `lnquorum gateway`, and receives a payment on it.

Usage: python channel_lifecycle.py PATH_TO_LNQUORUM [PROBE_COUNT]

The program holds no channel key and computes no signature. Its peer checks every signature and secret.
"""

import hashlib
import os
import statistics
import struct
import sys
import time
from pathlib import Path
from typing import Any

import grpc

import bolt
from sandbox import TIMEOUT_S, Sandbox, start_sandbox

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/gateway/proto"))
api, services = grpc.protos_and_services("lnquorum.proto")

FUNDING_SAT, DEPOSIT_SAT, FUNDING_FEE_SAT, FEERATE_PER_KW = 1_000_000, 2_000_000, 1_000, 0
PROBE_HASH, PROBE_EXPIRY = b"lnquorum probe without preimage.", 1_000
# The push gives the peer a balance to pay from. The payment is below the dust limit, so it needs no HTLC signatures.
PUSH_MSAT, PAYMENT_MSAT, PAYMENT_EXPIRY = 20_000_000, 100_000, 1_000
KEY_NAMES = ["funding_key", "revocation_basepoint", "payment_basepoint", "delayed_payment_basepoint", "htlc_basepoint"]
CONFIG = api.PartyConfig(
    dust_limit_sat=354,
    max_htlc_value_in_flight_msat=FUNDING_SAT * 1000,
    channel_reserve_sat=10_000,
    htlc_minimum_msat=1,
    to_self_delay=144,
    max_accepted_htlcs=114,
)


def read_signatures(message: bolt.Reader, htlc_count: int = 0) -> object:
    """Returns `htlc_count` HTLC signatures and the `partial_signature_with_nonce` record that follows them."""
    htlc_signatures = [message.read_bytes(64) for _ in range(htlc_count)]
    record = message.read_records()[2]
    return api.CommitmentSignatures(partial_signature=record[:32], nonce=record[32:], htlc_signatures=htlc_signatures)


def derive_alias(revocation_basepoint: bytes) -> bytes:
    """Returns a short channel id that needs no storage. It is the reference node's, which simulated peers expect."""
    digest = hashlib.sha256(b"lnquorum alias" + revocation_basepoint).digest()
    return ((16_000_000 << 40) + (int.from_bytes(digest[:8]) >> 5)).to_bytes(8)


class Node:
    """The funder of one channel."""

    def __init__(self, sandbox: Sandbox) -> None:
        self.sandbox = sandbox
        names = ["ca.pem", "client-key.pem", "client.pem"]
        credentials = grpc.ssl_channel_credentials(*((sandbox.credentials_directory / n).read_bytes() for n in names))
        options = [("grpc.ssl_target_name_override", "localhost"), ("grpc.enable_http_proxy", 0)]
        self.signer = services.SignerStub(grpc.secure_channel(sandbox.gateway_address, credentials, options))
        self.peer = bolt.Connection(sandbox.peer_listener)
        self.slot = 0
        self.channel_id = self.funding_txid = self.peer_nonce = self.alias = b""

    def call(self, name: str, request_type: str = "", /, **fields: object) -> Any:
        """Makes a call, and repeats it while the cluster is unavailable."""
        request = getattr(api, request_type or name + "Request")(**fields)
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            try:
                return getattr(self.signer, name)(request, timeout=TIMEOUT_S)
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.UNAVAILABLE or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def wait_for_watchtower(self) -> Any:
        """Returns the gateway's `Info` once it has seen a watchtower's pass, without which it refuses HTLCs."""
        deadline = time.monotonic() + TIMEOUT_S
        while not (info := self.call("GetInfo")).has_current_watchtower:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the gateway has seen no watchtower after {TIMEOUT_S} s")
            time.sleep(0.1)
        return info

    def open_channel(self) -> None:
        info = self.wait_for_watchtower()
        self.sandbox.call_ledger("simfund", [{"value": DEPOSIT_SAT, "script_pubkey": info.wallet_script.hex()}])
        self.sandbox.call_ledger("simmine", 1)
        inputs = [output.input for output in self.call("ListOutputs").wallet if not output.spending_txid]
        spend: dict[str, Any] = {"inputs": inputs, "fee_sat": FUNDING_FEE_SAT}

        temporary_id = os.urandom(32)
        ours = self.call("NewChannel", request_id=temporary_id)
        self.slot, self.alias = ours.slot, derive_alias(ours.keys.revocation_basepoint)
        self.peer.send_message(
            bolt.OPEN_CHANNEL,
            info.chain_hash + temporary_id,
            struct.pack(">QQQQ", FUNDING_SAT, PUSH_MSAT, CONFIG.dust_limit_sat, CONFIG.max_htlc_value_in_flight_msat),
            struct.pack(">QQI", CONFIG.channel_reserve_sat, CONFIG.htlc_minimum_msat, FEERATE_PER_KW),
            struct.pack(">HH", CONFIG.to_self_delay, CONFIG.max_accepted_htlcs),
            *(getattr(ours.keys, name) for name in KEY_NAMES),
            ours.first.per_commitment_point + b"\0",
            bolt.encode_record(1, bolt.encode_features(bolt.TAPROOT_ZERO_FEE, bolt.INDEPENDENT_SECRETS)),
            bolt.encode_record(4, ours.first.nonce),
        )
        accept = self.peer.receive_message(bolt.ACCEPT_CHANNEL)
        dust, in_flight, reserve, minimum, _, delay, htlc_count = struct.unpack(">32xQQQQIHH", accept.read_bytes(72))
        keys = api.PartyKeys(**{name: accept.read_bytes(33) for name in KEY_NAMES})
        first_point = accept.read_bytes(33)
        self.peer_nonce = accept.read_records()[4]

        funding = self.call(
            "BuildFunding", slot=self.slot, counterparty_funding_key=keys.funding_key, funding_sat=FUNDING_SAT, **spend
        ).funding_outpoint
        self.call(
            "SetupChannel",
            slot=self.slot,
            counterparty_node_id=self.peer.node_id,
            is_funder=True,
            funding_outpoint=funding,
            funding_sat=FUNDING_SAT,
            push_msat=PUSH_MSAT,
            push_approval=self.sandbox.approve_admin_operation("push", "--slot", self.slot, "--amount-msat", PUSH_MSAT),
            feerate_per_kw=FEERATE_PER_KW,
            holder_config=CONFIG,
            counterparty_config=api.PartyConfig(
                dust_limit_sat=dust,
                max_htlc_value_in_flight_msat=in_flight,
                channel_reserve_sat=reserve,
                htlc_minimum_msat=minimum,
                to_self_delay=delay,
                max_accepted_htlcs=htlc_count,
            ),
            counterparty_keys=keys,
            counterparty_first_point=first_point,
        )
        self.funding_txid = funding.txid
        created = temporary_id + funding.txid + struct.pack(">H", funding.index)
        self.peer.send_message(bolt.FUNDING_CREATED, created, bytes(64), self.sign_commitment(0, [])[1])
        signed = self.peer.receive_message(bolt.FUNDING_SIGNED)
        self.channel_id = signed.read_bytes(96)[:32]
        self.call("ValidateHolderCommitment", slot=self.slot, commitment_number=0, signatures=read_signatures(signed))

        self.call("BroadcastFunding", "SignFundingRequest", slot=self.slot, **spend)
        self.sandbox.call_ledger("simmine", info.confirmation_depth)
        second = ours.second
        records = bolt.encode_record(1, self.alias) + bolt.encode_record(4, second.nonce)
        self.peer.send_message(bolt.CHANNEL_READY, self.channel_id, second.per_commitment_point, records)
        ready = self.peer.receive_message(bolt.CHANNEL_READY)
        self.call("ActivateChannel", slot=self.slot, counterparty_second_point=ready.read_bytes(65)[32:])
        self.peer_nonce = ready.read_records()[4]

    def sign_commitment(self, number: int, updates: list[object]) -> tuple[list[bytes], bytes]:
        """Returns the HTLC signatures and the `partial_signature_with_nonce` record for the peer's commitment."""
        signatures = self.call(
            "SignCounterpartyCommitment",
            slot=self.slot,
            commitment_number=number,
            updates=updates,
            counterparty_nonce=self.peer_nonce,
        )
        return signatures.htlc_signatures, bolt.encode_record(2, signatures.partial_signature + signatures.nonce)

    def send_commitment(self, number: int, updates: list[object], *messages: tuple[int, bytes]) -> None:
        """Signs `updates`, and only then sends their `messages`."""
        htlc_signatures, record = self.sign_commitment(number, updates)
        signatures = bytes(64) + len(htlc_signatures).to_bytes(2) + b"".join(htlc_signatures) + record
        for message_type, body in (*messages, (bolt.COMMITMENT_SIGNED, signatures)):
            self.peer.send_message(message_type, self.channel_id, body)

    def receive_revocation(self, number: int) -> dict[str, object]:
        revocation = self.peer.receive_message(bolt.REVOKE_AND_ACK)
        secret, next_point = revocation.read_bytes(64)[32:], revocation.read_bytes(33)
        self.peer_nonce = revocation.read_records()[22][32:]
        return {"commitment_number": number, "per_commitment_secret": secret, "next_per_commitment_point": next_point}

    def send_probe(self, htlc_id: int) -> None:
        """Makes two updates: we offer an HTLC that nobody can claim, and the peer fails it."""
        number, backing = 2 * htlc_id + 1, api.Backing(kind=api.Backing.PROBE, ticket=htlc_id)
        htlc = api.AddHtlc(amount_msat=1, payment_hash=PROBE_HASH, cltv_expiry=PROBE_EXPIRY, backing=backing)
        message = struct.pack(">QQ32sI", htlc_id, 1, PROBE_HASH, PROBE_EXPIRY) + bolt.EMPTY_ONION
        self.send_commitment(number, [api.Update(add=htlc)], (bolt.UPDATE_ADD_HTLC, message))
        self.receive_commitment(number, [], self.receive_revocation(number - 1))

        self.peer.receive_message(bolt.UPDATE_FAIL_HTLC)
        self.receive_commitment(number + 1, [api.Update(fail=htlc_id)], None)
        self.send_commitment(number + 1, [])
        self.call("ValidateCounterpartyRevocation", slot=self.slot, **self.receive_revocation(number))

    def receive_payment(self, number: int) -> None:
        """Makes two updates, from commitment `number` on: the peer offers an HTLC, and we fulfill it."""
        preimage = os.urandom(32)
        self.sandbox.request_payment(self.channel_id, hashlib.sha256(preimage).digest(), PAYMENT_MSAT, PAYMENT_EXPIRY)
        addition = self.peer.receive_message(bolt.UPDATE_ADD_HTLC).read_bytes(84)
        htlc_id, amount_msat, payment_hash, cltv_expiry = struct.unpack(">32xQQ32sI", addition)
        htlc = api.AddHtlc(amount_msat=amount_msat, payment_hash=payment_hash, cltv_expiry=cltv_expiry)
        self.receive_commitment(number, [api.Update(add=htlc)], None)
        self.send_commitment(number, [])
        self.call("ValidateCounterpartyRevocation", slot=self.slot, **self.receive_revocation(number - 1))

        # Reveal the preimage only after OK. After FAILED_PRECONDITION, fail every part.
        self.call("SettlePayment", preimage=preimage, parts=[api.PaymentPart(slot=self.slot, htlc_id=htlc_id)])
        fulfillment = api.Update(fulfill=api.FulfillHtlc(htlc_id=htlc_id, preimage=preimage))
        self.send_commitment(number + 1, [fulfillment], (bolt.UPDATE_FULFILL_HTLC, htlc_id.to_bytes(8) + preimage))
        self.receive_commitment(number + 1, [], self.receive_revocation(number))

    def receive_commitment(
        self, number: int, updates: list[object], revocation: dict[str, object] | None, *route_changes: object
    ) -> None:
        commitment = self.peer.receive_message(bolt.COMMITMENT_SIGNED)
        htlc_count = int.from_bytes(commitment.read_bytes(32 + 64 + 2)[-2:])
        # Both messages of the peer and our revocation take one round of the voters.
        ours = self.call(
            "UpdateChannel",
            slot=self.slot,
            counterparty_revocation=revocation,
            holder_commitment={
                "commitment_number": number,
                "updates": updates,
                "signatures": read_signatures(commitment, htlc_count),
            },
            holder_revocation={"commitment_number": number - 1},
            route_changes=route_changes,
        ).holder_revocation
        self.peer.send_message(
            bolt.REVOKE_AND_ACK,
            self.channel_id + ours.per_commitment_secret + ours.next.per_commitment_point,
            bolt.encode_record(22, self.funding_txid + ours.next.nonce),
        )

    def reconnect(self) -> None:
        self.peer.close()
        self.peer = bolt.Connection(self.sandbox.peer_listener)
        theirs = self.peer.receive_message(bolt.CHANNEL_REESTABLISH)
        _, revocation_number, secret, _ = struct.unpack(">32xQQ32s33s", theirs.read_bytes(113))
        self.peer_nonce = theirs.read_records()[22][32:]
        claim = {"commitment_number": revocation_number - 1, "per_commitment_secret": secret}
        if self.call("CheckHolderSecret", slot=self.slot, **claim).verdict != api.CheckHolderSecretResponse.VALID:
            raise ConnectionError("the peer's claim of our last secret is false")
        channel = self.call("GetChannel", "ChannelRequest", slot=self.slot)
        self.peer.send_message(
            bolt.CHANNEL_REESTABLISH,
            self.channel_id
            + struct.pack(">QQ", channel.next_holder_commitment_number, channel.counterparty_revoked_count),
            channel.last_counterparty_secret + channel.next_holder_commitment.per_commitment_point,
            bolt.encode_record(22, self.funding_txid + channel.next_holder_commitment.nonce),
        )

    def force_close(self) -> str:
        """Returns the commitment's txid, once the mempool has it with a child that pays its fee."""
        outpoint = self.call("GetChannel", "ChannelRequest", slot=self.slot).funding_outpoint
        self.call("ForceClose", "ChannelRequest", slot=self.slot)
        deadline = time.monotonic() + TIMEOUT_S
        while not (spend := self.sandbox.call_ledger("simgetspend", f"{outpoint.txid[::-1].hex()}:{outpoint.index}")):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the ledger has no commitment after {TIMEOUT_S} s")
            time.sleep(0.1)
        return str(spend["txid"])


def main(executable: str, probe_count: int) -> None:
    with start_sandbox(executable) as sandbox:
        node = Node(sandbox)
        node.open_channel()
        print(f"opened channel {node.channel_id.hex()}")
        durations_ms = []
        for htlc_id in range(probe_count):
            start_s = time.monotonic()
            node.send_probe(htlc_id)
            durations_ms.append((time.monotonic() - start_s) * 1000 / 2)
        print(f"made {2 * probe_count} updates, median {statistics.median(durations_ms):.1f} ms")
        node.reconnect()
        node.send_probe(probe_count)
        print("reconnected, and made another update")
        node.receive_payment(2 * probe_count + 3)
        print(f"received a payment of {PAYMENT_MSAT} msat")
        print(f"the ledger accepted our commitment {node.force_close()}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 10)
