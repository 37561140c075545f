"""Plays a node that uses the gateway."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import grpc

from checks import CheckError, Fields, require_true
from cluster import Cluster, format_error
from peer import KEY_NAMES, NODE, PEER, PEER_SCRIPT, Peer, build_addition
from taproot import Nonce


class GatewayChannel:
    """The node's side of one channel, which relays between a `Peer` and the gateway."""

    def __init__(
        self,
        cluster: Cluster,
        funder: int = PEER,
        funding_sat: int = 1_000_000,
        push_msat: int = 0,
        is_activated: bool = True,
        **peer_config: int,
    ) -> None:
        self.cluster, self.call_gateway = cluster, cluster.call_gateway
        self.peer = peer = Peer(funder, funding_sat, push_msat, cluster.get_initial_feerate(), peer_config)
        self.wallet_script = cluster.call_gateway("GetInfo").wallet_script
        ours, theirs = cluster.call_gateway("NewChannel", request_id=os.urandom(32)), peer.parties[PEER]
        self.slot = ours.slot
        keys = {name: getattr(ours.keys, name) for name in KEY_NAMES}
        config = peer.default_config | {"channel_reserve_sat": max(funding_sat // 100, 354)}
        peer.set_node(keys, config, ours.first.per_commitment_point, ours.first.nonce)
        if funder == NODE:
            txid, index = cluster.fund_script(self.wallet_script, funding_sat + 100_000)
            cluster.mine_blocks(1)
            inputs = [{"outpoint": {"txid": txid, "index": index}, "value_sat": funding_sat + 100_000}]
            self.funding_terms = {"inputs": inputs, "fee_sat": 1_000}
            terms = {"counterparty_funding_key": theirs.keys["funding_key"], "funding_sat": funding_sat}
            outpoint = self.call_slot("BuildFunding", **self.funding_terms, **terms).funding_outpoint
            peer.funding_txid, peer.funding_index = outpoint.txid, outpoint.index
        else:
            peer.funding_txid, peer.funding_index = cluster.fund_script(peer.funding_key.script, funding_sat)
        self.setup = {
            "counterparty_node_id": theirs.keys["funding_key"],
            "is_funder": funder == NODE,
            "funding_outpoint": {"txid": peer.funding_txid, "index": peer.funding_index},
            "funding_sat": funding_sat,
            "push_msat": push_msat,
            "feerate_per_kw": peer.feerate_per_kw,
            "holder_config": config,
            "counterparty_config": theirs.config,
            "counterparty_keys": theirs.keys,
            "counterparty_first_point": theirs.points[0],
        }
        self.call_slot("SetupChannel", **self.setup)
        self.send_commitment()
        self.receive_commitment()
        if funder == NODE:
            cluster.broadcast_transaction(self.call_slot("SignFunding", **self.funding_terms).transaction)
        cluster.mine_blocks(3)
        peer.parties[NODE].points.append(ours.second.per_commitment_point)
        peer.node_nonce = ours.second.nonce
        peer.renew_nonce()
        if is_activated:
            self.call_slot("ActivateChannel", counterparty_second_point=theirs.points[1])

    def call_slot(self, method: str, **fields: object) -> Any:
        return self.call_gateway(method, slot=self.slot, **fields)

    def obtain_signatures(self, number: int, updates: list[Fields], **fields: object) -> None:
        """Has the peer's commitment `number` signed for the peer's current nonce, and verifies it."""
        fields |= {"commitment_number": number, "counterparty_nonce": self.peer.nonce.encode_public()}
        reply = self.call_slot("SignCounterpartyCommitment", updates=updates, **fields)
        self.peer.verify_commitment(number, reply.partial_signature, reply.nonce, list(reply.htlc_signatures))

    def send_commitment(self, *updates: Fields) -> int:
        self.peer.parties[NODE].updates += updates
        number = self.peer.append_commitment(PEER)
        self.obtain_signatures(number, list(updates))
        return number

    def build_peer_commitment(self, *updates: Fields) -> Fields:
        self.peer.parties[PEER].updates += updates
        number = self.peer.append_commitment(NODE)
        return {"commitment_number": number, "updates": updates, "signatures": self.peer.sign_commitment(number)}

    def receive_commitment(self, *updates: Fields) -> Fields:
        request = self.build_peer_commitment(*updates)
        self.call_slot("ValidateHolderCommitment", **request)
        return request

    def send_revocation(self) -> Any:
        reply = self.call_slot("RevokeHolderCommitment", commitment_number=self.peer.parties[NODE].revoked_count)
        self.peer.verify_revocation(reply.per_commitment_secret, reply.next.per_commitment_point, reply.next.nonce)
        return reply

    def receive_revocation(self) -> Fields:
        request = self.peer.revoke_commitment()
        self.call_slot("ValidateCounterpartyRevocation", **request)
        return request

    def build_answer(self, *updates: Fields) -> Fields:
        """Returns the parts of UpdateChannel for the revocation and the commitment that the node owes."""
        node, answer = self.peer.parties[NODE], dict[str, Any]()
        node.updates += updates
        revoked_count = node.revoked_count
        if revoked_count < len(node.commitments) - 1:
            answer["holder_revocation"] = {"commitment_number": revoked_count}
            # The revocation precedes the commitment, which therefore has the updates that it acknowledges.
            node.revoked_count += 1
        if self.peer.is_commitment_due(PEER):
            number, nonce = self.peer.append_commitment(PEER), self.peer.nonce.encode_public()
            signing = {"commitment_number": number, "updates": updates, "counterparty_nonce": nonce}
            answer["counterparty_commitment"] = signing
        node.revoked_count = revoked_count
        return answer

    def send_answer(self, request: Fields) -> Any:
        """Calls UpdateChannel, and has the peer verify its outputs."""
        reply = self.call_slot("UpdateChannel", **request)
        if "holder_revocation" in request:
            ours = reply.holder_revocation
            self.peer.verify_revocation(ours.per_commitment_secret, ours.next.per_commitment_point, ours.next.nonce)
        if "counterparty_commitment" in request:
            number, signed = request["counterparty_commitment"]["commitment_number"], reply.counterparty_commitment
            self.peer.verify_commitment(number, signed.partial_signature, signed.nonce, list(signed.htlc_signatures))
        return reply

    def finish_exchange(self) -> None:
        """Sends every revocation and commitment that either party owes."""
        node, peer = self.peer.parties
        while True:
            if node.revoked_count < len(node.commitments) - 1:
                self.send_revocation()
            elif peer.revoked_count < len(peer.commitments) - 1:
                self.receive_revocation()
            elif self.peer.is_commitment_due(PEER):
                self.send_commitment()
            elif self.peer.is_commitment_due(NODE):
                self.receive_commitment()
            else:
                return

    def commit_updates(self, sender: int, *updates: Fields) -> None:
        (self.send_commitment if sender == NODE else self.receive_commitment)(*updates)
        self.finish_exchange()

    def force_close(self) -> None:
        """Requires that the ledger accepts the result of ForceClose, and that it is the newest commitment."""
        self.broadcast_commitment(
            NODE, len(self.peer.parties[NODE].commitments) - 1, self.call_slot("ForceClose").transaction
        )

    def broadcast_commitment(self, owner: int, number: int, transaction: bytes) -> None:
        """Requires that `transaction` is commitment `number` of `owner`, and that the ledger accepts it."""
        expected = self.peer.build_commitment(owner, number)[0]
        require_true(transaction == expected.encode_transaction(transaction[-68:-4]), f"expected commitment {number}")
        if self.peer.is_zero_fee:
            self.cluster.broadcast_with_anchor_spend(transaction, expected.compute_txid())
        else:
            self.cluster.broadcast_transaction(transaction)

    def sign_closing(self, closer: int, fee_sat: int) -> bytes:
        """Returns the signed closing transaction with both outputs."""
        nonce = Nonce()
        if closer == PEER:
            self.call_slot("CreateClosingNonce")
        terms = {"is_closer": closer == NODE, "counterparty_script": PEER_SCRIPT, "fee_sat": fee_sat}
        reply = self.call_slot("SignMutualClose", counterparty_nonce=nonce.encode_public(), **terms)
        spend = self.peer.build_closing(closer, fee_sat, self.wallet_script)
        return self.peer.complete_spend(spend, nonce, reply.partial_signature, reply.nonce)


@contextmanager
def expect_status(*names: str, ticket: int | None = None) -> Iterator[None]:
    try:
        yield
    except grpc.RpcError as error:
        require_true(error.code().name in names, f"expected {' or '.join(names)}, got {format_error(error)}")
        trailers: Any = error.trailing_metadata()
        named_ticket = dict(trailers).get("lnquorum-ticket")
        require_true(ticket is None or named_ticket == str(ticket), f"expected ticket {ticket}, got {named_ticket!r}")
    else:
        raise CheckError(f"expected {' or '.join(names)}, got OK")


def build_offer(cluster: Cluster, amount_msat: int, ticket: int = 0) -> Fields:
    return build_addition(amount_msat, cluster.get_height() + 200, kind="ALLOWANCE", ticket=ticket)


def get_wallet_balance(channel: GatewayChannel) -> int:
    return int(channel.cluster.call_ledger("simgetbalance", channel.wallet_script.hex()))
