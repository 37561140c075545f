"""Plays a peer of the reference node."""

import os
import socket
import struct

from pyln.proto import wire

from checks import TIMEOUT_S, CheckError, Fields
from cluster import Cluster
from onion import SentOnion, build_final_payload, build_forward_payload
from peer import CONFIG, KEY_NAMES, NODE, PEER, PEER_SCRIPT, Peer, build_addition, build_fulfillment
from taproot import Nonce, generate_scalar, multiply_point, prefix_length

WARNING, INIT, ERROR, PING, PONG = 1, 16, 17, 18, 19
OPEN_CHANNEL, ACCEPT_CHANNEL, FUNDING_CREATED, FUNDING_SIGNED, CHANNEL_READY, SHUTDOWN = 32, 33, 34, 35, 36, 38
CLOSING_COMPLETE, CLOSING_SIG, UPDATE_ADD, UPDATE_FAIL, COMMITMENT_SIGNED = 40, 41, 128, 131, 132
REVOKE_AND_ACK, UPDATE_FEE, UPDATE_FAIL_MALFORMED, CHANNEL_REESTABLISH = 133, 134, 135, 136
UPDATE_FULFILL = 130
SIMPLE_TAPROOT, TAPROOT_ZERO_FEE = 80, 82
CONFIG_FORMAT = ">QQQQIHH"


def encode_bits(*bits: int) -> bytes:
    return sum(1 << bit for bit in bits).to_bytes(max(bits) // 8 + 1)


def prefix_u16_length(data: bytes) -> bytes:
    return len(data).to_bytes(2) + data


def encode_tlv(tlv_type: int, value: bytes) -> bytes:
    return (bytes([tlv_type]) if tlv_type < 253 else b"\xfe" + tlv_type.to_bytes(4)) + prefix_length(value)


def decode_tlvs(data: bytes) -> dict[int, bytes]:
    """Decodes records whose type and length are below 253."""
    return {data[0]: data[2 : 2 + data[1]]} | decode_tlvs(data[2 + data[1] :]) if data else {}


class WireChannel:
    """A `Peer` that exchanges BOLT messages with the reference node."""

    def __init__(self, cluster: Cluster, feature_bits: tuple[int, ...] = ()) -> None:
        self.cluster, self.node_key = cluster, generate_scalar()
        self.node_id = multiply_point(self.node_key)
        self.type_bit = SIMPLE_TAPROOT if cluster.uses_anchors else TAPROOT_ZERO_FEE
        self.features = encode_bits(1, 13, 27, 45, 61, self.type_bit + 1, 267, *feature_bits)
        self.channel_id, self.last_node_secret = os.urandom(32), bytes(32)
        # The id under which the node forwards over the channel, and the onions of the peer's HTLCs by id.
        self.node_alias, self.sent_onions = bytes(8), dict[int, SentOnion]()
        self.shutdown: bytes | None = None
        self.closee_nonce, self.next_node_closee_nonce = Nonce(), b""
        self.connect_node()

    def connect_node(self) -> None:
        host, port = self.cluster.config["node"]["peer_listen"].split(":")
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        keys = wire.PublicKey(self.cluster.node_id), wire.PrivateKey(self.node_key.to_bytes(32))
        self.transport = wire.LightningConnection(self.socket, *keys, is_initiator=True)
        self.transport.shake()
        self.send_message(INIT, bytes(2), prefix_u16_length(self.features))
        self.node_init = self.expect_message(INIT)

    def send_message(self, message_type: int, *parts: bytes) -> None:
        self.transport.send_message(message_type.to_bytes(2) + b"".join(parts))

    def read_frame(self) -> bytes:
        try:
            return bytes(self.transport.read_message())
        except ValueError:
            raise CheckError("the node closed the connection") from None

    def receive_message(self, expected_type: int | None = None) -> tuple[int, bytes]:
        frame = self.read_frame()
        message_type, body = int.from_bytes(frame[:2]), frame[2:]
        if message_type in (WARNING, ERROR) and message_type != expected_type:
            raise CheckError(f"the node sent {'error' if message_type == ERROR else 'warning'}: {body[34:].decode()}")
        return message_type, body

    def expect_message(self, expected_type: int) -> bytes:
        """Applies the node's messages to the peer's state, up to the first one of `expected_type`."""
        while True:
            try:
                message_type, body = self.receive_message(expected_type)
            except TimeoutError:
                raise CheckError(f"no message of type {expected_type} within {self.socket.gettimeout()} s") from None
            self.apply_message(message_type, body)
            if message_type == expected_type:
                return body

    def apply_message(self, message_type: int, body: bytes) -> None:
        if message_type == PING:
            self.send_message(PONG, prefix_u16_length(bytes(int.from_bytes(body[:2]))))
        elif message_type == UPDATE_ADD:
            htlc = dict(
                zip(("amount_msat", "payment_hash", "cltv_expiry"), struct.unpack_from(">Q32sI", body, 40), strict=True)
            )
            self.peer.parties[NODE].updates.append({"add": htlc})
        elif message_type == UPDATE_FULFILL:
            self.peer.parties[NODE].updates.append(build_fulfillment(int.from_bytes(body[32:40]), body[40:72]))
        elif message_type in (UPDATE_FAIL, UPDATE_FAIL_MALFORMED):
            self.peer.parties[NODE].updates.append({"fail": int.from_bytes(body[32:40])})
        elif message_type == UPDATE_FEE:
            self.peer.parties[NODE].updates.append({"feerate_per_kw": int.from_bytes(body[32:36])})
        elif message_type == COMMITMENT_SIGNED:
            end = 98 + 64 * int.from_bytes(body[96:98])
            self.verify_commitment(body[end:], [body[start : start + 64] for start in range(98, end, 64)])
        elif message_type == REVOKE_AND_ACK:
            self.last_node_secret = body[32:64]
            self.peer.verify_revocation(body[32:64], body[64:97], decode_tlvs(body[97:])[22][32:])
        elif message_type == SHUTDOWN:
            self.shutdown, self.next_node_closee_nonce = body, b""

    def verify_commitment(self, tlvs: bytes, htlc_signatures: list[bytes]) -> None:
        record = decode_tlvs(tlvs)[2]
        self.peer.verify_commitment(self.peer.append_commitment(PEER), record[:32], record[32:], htlc_signatures)

    def check_connection(self) -> None:
        self.send_message(PING, bytes(4))
        self.expect_message(PONG)

    def encode_terms(self, feerate_or_depth: int, flags: bytes) -> bytes:
        party = self.peer.parties[PEER]
        values = list(party.config.values())
        config = struct.pack(CONFIG_FORMAT, *values[:4], feerate_or_depth, *values[4:])
        tlvs = (
            encode_tlv(0, b"")
            + encode_tlv(1, encode_bits(self.type_bit, 266))
            + encode_tlv(4, self.peer.nonce.encode_public())
        )
        return config + b"".join(party.keys.values()) + party.points[0] + flags + tlvs

    def apply_terms(self, data: bytes, flag_size: int) -> None:
        values = struct.unpack_from(CONFIG_FORMAT, data)
        points = [data[start : start + 33] for start in range(40, 238, 33)]
        keys, config = (
            dict(zip(KEY_NAMES, points[:5], strict=True)),
            dict(zip(CONFIG, values[:4] + values[5:], strict=True)),
        )
        self.peer.set_node(keys, config, points[5], decode_tlvs(data[238 + flag_size :])[4])

    def encode_signatures(self, has_htlc_count: bool) -> bytes:
        signatures = self.peer.sign_commitment(self.peer.append_commitment(NODE))
        htlc_part = len(signatures["htlc_signatures"]).to_bytes(2) + b"".join(signatures["htlc_signatures"])
        record = encode_tlv(2, signatures["partial_signature"] + signatures["nonce"])
        return bytes(64) + (htlc_part if has_htlc_count else b"") + record

    def set_funding(self, txid: bytes, index: int) -> None:
        self.peer.funding_txid, self.peer.funding_index = txid, index
        self.channel_id = (int.from_bytes(txid) ^ index).to_bytes(32)

    def request_channel(
        self, push_msat: int = 0, feerate_per_kw: int | None = None, funding_sat: int = 1_000_000, **config: int
    ) -> None:
        if feerate_per_kw is None:
            feerate_per_kw = self.cluster.get_initial_feerate()
        self.peer = Peer(PEER, funding_sat, push_msat, feerate_per_kw, config)
        chain_hash = bytes.fromhex(self.cluster.call_ledger("getblockhash", 0))[::-1]
        amounts = struct.pack(">QQ", self.peer.funding_sat, push_msat)
        self.send_message(OPEN_CHANNEL, chain_hash, self.channel_id, amounts, self.encode_terms(feerate_per_kw, b"\0"))
        self.apply_terms(self.expect_message(ACCEPT_CHANNEL)[32:], 0)

    def fund_channel(self) -> None:
        self.create_funding(*self.cluster.fund_script(self.peer.funding_key.script, self.peer.funding_sat))

    def create_funding(self, txid: bytes, index: int) -> None:
        temporary_id = self.channel_id
        self.set_funding(txid, index)
        outpoint = self.peer.funding_txid + self.peer.funding_index.to_bytes(2)
        self.send_message(FUNDING_CREATED, temporary_id, outpoint, self.encode_signatures(False))
        self.verify_commitment(self.expect_message(FUNDING_SIGNED)[96:], [])

    def accept_channel(self, minimum_depth: int = 3, **config: int) -> None:
        self.receive_funding(minimum_depth, config)
        self.send_message(FUNDING_SIGNED, self.channel_id, self.encode_signatures(False))

    def receive_funding(self, minimum_depth: int, config: Fields) -> bytes:
        """Answers `open_channel`, verifies `funding_created`, and returns the temporary channel id."""
        request = self.expect_message(OPEN_CHANNEL)
        funding_sat, push_msat, feerate_per_kw = struct.unpack_from(">QQ32xI", request, 64)
        self.peer = Peer(NODE, funding_sat, push_msat, feerate_per_kw, config)
        self.apply_terms(request[80:], 1)
        self.send_message(ACCEPT_CHANNEL, request[32:64], self.encode_terms(minimum_depth, b""))
        created = self.expect_message(FUNDING_CREATED)
        self.set_funding(created[32:64], int.from_bytes(created[64:66]))
        self.verify_commitment(created[130:], [])
        return created[:32]

    def receive_ready(self) -> None:
        self.cluster.mine_blocks(3)
        ready = self.expect_message(CHANNEL_READY)
        self.peer.parties[NODE].points.append(ready[32:65])
        records = decode_tlvs(ready[65:])
        self.node_alias, self.peer.node_nonce = records.get(1, self.node_alias), records[4]

    def send_ready(self, odd_tlvs: bytes = b"") -> None:
        point, nonce = self.peer.parties[PEER].points[1], self.peer.renew_nonce()
        self.send_message(CHANNEL_READY, self.channel_id, point, odd_tlvs, encode_tlv(4, nonce))

    def open_channel(self, push_msat: int = 0) -> None:
        self.request_channel(push_msat)
        self.fund_channel()
        self.receive_ready()
        self.send_ready()

    def send_update(self, update: Fields, tlvs: bytes = b"", onion: SentOnion | None = None) -> None:
        """Sends `update_fee` or `update_add_htlc`. The default `onion` makes the node itself the payee."""
        updates = self.peer.parties[PEER].updates
        if htlc := update.get("add"):
            htlc_id = sum("add" in earlier for earlier in updates)
            terms = struct.pack(">QQ32sI", htlc_id, htlc["amount_msat"], htlc["payment_hash"], htlc["cltv_expiry"])
            payload = build_final_payload(htlc["amount_msat"], htlc["cltv_expiry"])
            self.sent_onions[htlc_id] = onion or SentOnion([(self.cluster.node_id, payload)], htlc["payment_hash"])
            self.send_message(UPDATE_ADD, self.channel_id, terms, self.sent_onions[htlc_id].packet, tlvs)
        else:
            self.send_message(UPDATE_FEE, self.channel_id, update["feerate_per_kw"].to_bytes(4), tlvs)
        updates.append(update)

    def add_forward(self, addition: Fields, outgoing: "WireChannel", amount_msat: int, expiry: int) -> None:
        """Sends `addition` with an onion that asks for an HTLC of `amount_msat` and `expiry` to `outgoing`."""
        hops = [
            (self.cluster.node_id, build_forward_payload(outgoing.node_alias, amount_msat, expiry)),
            (outgoing.node_id, build_final_payload(amount_msat, expiry)),
        ]
        self.send_update(addition, onion=SentOnion(hops, addition["add"]["payment_hash"]))

    def send_forward(self, outgoing: "WireChannel", amount_msat: int) -> None:
        """Commits an HTLC that asks for a forward to `outgoing`."""
        expiry = self.cluster.get_height() + 200
        self.add_forward(build_addition(amount_msat, expiry + 100), outgoing, amount_msat, expiry)
        self.commit_updates()

    def send_commitment(self) -> None:
        self.send_message(COMMITMENT_SIGNED, self.channel_id, self.encode_signatures(True))

    def encode_nonces(self) -> bytes:
        return encode_tlv(22, self.peer.funding_txid + self.peer.nonce.encode_public())

    def send_revocation(self) -> None:
        _, secret, point = self.peer.revoke_commitment().values()
        self.send_message(REVOKE_AND_ACK, self.channel_id, secret, point, self.encode_nonces())

    def commit_updates(self) -> None:
        """Signs the updates that were sent, and completes the exchange."""
        self.send_commitment()
        self.expect_message(COMMITMENT_SIGNED)
        self.send_revocation()

    def receive_update(self, expected_type: int) -> bytes:
        """Returns the node's next update of `expected_type`, and completes the exchange that commits it."""
        body = self.expect_message(expected_type)
        self.expect_message(COMMITMENT_SIGNED)
        self.send_revocation()
        self.send_commitment()
        self.expect_message(REVOKE_AND_ACK)
        return body

    def receive_failure(self) -> tuple[int, bytes]:
        """Returns the index of the erring hop and the message of the node's next `update_fail_htlc`."""
        body = self.receive_update(UPDATE_FAIL)
        return self.sent_onions[int.from_bytes(body[32:40])].decode_failure(body[42:])

    def send_shutdown(self, script: bytes = PEER_SCRIPT) -> None:
        self.closee_nonce = Nonce()
        nonce = encode_tlv(8, self.closee_nonce.encode_public())
        self.send_message(SHUTDOWN, self.channel_id, prefix_u16_length(script), nonce)

    def reestablish_channel(self) -> None:
        self.socket.close()
        self.connect_node()
        self.peer.node_nonce = decode_tlvs(self.expect_message(CHANNEL_REESTABLISH)[113:])[22][32:]
        (node, peer), _ = self.peer.parties, self.peer.renew_nonce()
        numbers = struct.pack(">QQ", len(peer.commitments), node.revoked_count)
        self.send_message(
            CHANNEL_REESTABLISH, self.channel_id, numbers, self.last_node_secret, peer.points[-1], self.encode_nonces()
        )
        if len(node.commitments) == len(peer.commitments) == 1:
            self.send_message(
                CHANNEL_READY, self.channel_id, peer.points[1], encode_tlv(4, self.peer.nonce.encode_public())
            )

    def propose_close(self, fee_sat: int) -> None:
        """Closes as the closer, after both `shutdown` messages. The ledger must know the transaction."""
        self.cluster.call_ledger("getrawtransaction", self.obtain_closing(fee_sat)[::-1].hex())

    def obtain_closing(self, fee_sat: int) -> bytes:
        """Has the node sign a closing transaction whose fee the peer pays, and returns its txid."""
        shutdown = self.shutdown or self.expect_message(SHUTDOWN)
        node_script, nonce = shutdown[34:68], Nonce()
        node_nonce = self.next_node_closee_nonce or decode_tlvs(shutdown[68:])[8]
        spend = self.peer.build_closing(PEER, fee_sat, node_script)
        record = encode_tlv(7, self.peer.sign_spend(spend, nonce, node_nonce) + nonce.encode_public())
        terms = prefix_u16_length(PEER_SCRIPT) + prefix_u16_length(node_script) + struct.pack(">QI", fee_sat, 0)
        self.send_message(CLOSING_COMPLETE, self.channel_id, terms, record)
        records = decode_tlvs(self.expect_message(CLOSING_SIG)[32 + len(terms) :])
        self.peer.complete_spend(spend, nonce, records[7], node_nonce)
        self.next_node_closee_nonce = records[22]
        return spend.compute_txid()

    def accept_close(self, fee_offset_sat: int = 0) -> bytes:
        """Signs the node's `closing_complete`, and returns the txid. `fee_offset_sat` falsifies the reply's fee."""
        body = self.expect_message(CLOSING_COMPLETE)
        end = 32 + 36 + 2 + len(PEER_SCRIPT)
        fee_sat, record = int.from_bytes(body[end : end + 8]), decode_tlvs(body[end + 12 :])[7]
        spend = self.peer.build_closing(NODE, fee_sat, body[34:68])
        self.peer.complete_spend(spend, self.closee_nonce, record[:32], record[32:])
        partial = self.peer.sign_spend(spend, self.closee_nonce, record[32:])
        self.send_message(
            CLOSING_SIG, body[:end], struct.pack(">QI", fee_sat + fee_offset_sat, 0), encode_tlv(7, partial)
        )
        return spend.compute_txid()

    def is_funding_spent(self) -> bool:
        return not self.cluster.call_ledger(
            "gettxout", self.peer.funding_txid[::-1].hex(), self.peer.funding_index, False
        )
