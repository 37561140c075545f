"""Calls the active gateway as a node would, and records every call.

The peers of `interop` build every commitment from the BOLTs, so they verify each signature and secret independently.
"""

import itertools
import random
import shutil
import time
from typing import Any

import grpc

from checks import Fields
from cluster import Cluster
from gateway_channel import GatewayChannel
from gateway_process import connect_stub
from peer import NODE, PEER, build_addition
from session import Session

FUNDING_SAT = 8_000_000
CALL_TIMEOUT_S = 4
VERDICT_TIMEOUT_S = 150
OUTPUT_NAMES = {"SignCounterpartyCommitment", "RevokeHolderCommitment", "holder_revocation", "counterparty_commitment"}
PROBE_HASH = b"lnquorum probe without preimage."


class StatusError(Exception):
    """A call's verdict other than OK."""

    def __init__(self, method: str, slot: object, error: Any) -> None:
        self.slot, self.code, self.trailers = slot, error.code().name, dict(error.trailing_metadata() or ())
        super().__init__(f"{method} on slot {slot}: {self.code} {error.details()}")


def is_retryable(error: Any) -> bool:
    # A connection that closes during a call can surface as UNKNOWN or INTERNAL of the transport.
    is_transport_error = any(text in (error.details() or "") for text in ("Stream removed", "RST_STREAM"))
    return is_transport_error or error.code().name in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")


class Gateways(Cluster):
    """Gives `GatewayChannel` the session's ledger and whichever gateway is active."""

    def __init__(self, session: Session) -> None:
        super().__init__(directory=session.cluster.directory)
        self.session, self.ledger_url = session, session.cluster.ledger_url
        shutil.copytree(self.node_directory / "gateway", self.directory / "standby/gateway")
        options = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 200)]
        self.stubs = {
            name: connect_stub(self.node_directory, address, options)
            for name, address in session.cluster.peer_addresses.items()
        }

    def mine_blocks(self, block_count: int) -> None:
        """Mines nothing: `GatewayLoad` confirms all fundings together."""

    def record_check(self, name: str, condition: object, context: object = "") -> None:
        self.session.write_event("check", name=name, holds=bool(condition), context="" if condition else str(context))

    def call_gateway(self, method: str, **fields: object) -> Any:
        """Repeats the call until it has a verdict. It cancels 1% of the first attempts within 30 ms."""
        request, start = self.build_request(method, **fields), time.monotonic()
        timeout_s = random.uniform(0.001, 0.03) if random.random() < 0.01 else CALL_TIMEOUT_S
        call = {"method": method, "slot": fields.get("slot"), "start": start, "last_error": None}
        while True:
            attempt_start = time.monotonic()
            try:
                reply = getattr(self.stubs[self.session.cluster.node_name], method)(request, timeout=timeout_s)
            except grpc.RpcError as error:
                call["last_error"] = str(status_error := StatusError(method, call["slot"], error))
                if not is_retryable(error) or time.monotonic() > start + VERDICT_TIMEOUT_S:
                    self.session.write_event("call", **call, code=status_error.code, has_output=False)
                    raise status_error from None
                timeout_s = CALL_TIMEOUT_S
                time.sleep(random.uniform(0.05, 0.3))
            else:
                has_output = not OUTPUT_NAMES.isdisjoint([method, *fields])
                self.session.write_event("call", **call, code="OK", has_output=has_output, attempt_start=attempt_start)
                return reply


class LoadedChannel(GatewayChannel):
    def __init__(self, gateways: Gateways) -> None:
        super().__init__(gateways, PEER, FUNDING_SAT, FUNDING_SAT * 500, is_activated=False)
        self.gateways, self.session, self.record_check = gateways, gateways.session, gateways.record_check
        self.tickets, self.has_failed = itertools.count(), False
        self.close_action: str | None = None
        # The height at which a deadline closes the channel, while an HTLC or a routed ticket is pending.
        self.deadline_height: int | None = None
        # The expiry of an offer that the peer never resolves, and an incoming HTLC that only the ledger can settle.
        self.offer_expiry: int | None = None
        self.claim: Fields | None = None

    def is_overdue(self) -> bool:
        return self.deadline_height is not None and self.session.cluster.height >= self.deadline_height

    def count_additions(self, side: int) -> int:
        return sum("add" in update for update in self.peer.parties[side].updates)

    def can_send(self, side: int, amount_msat: int) -> bool:
        return self.peer.compute_state(NODE, -1)[0][side] > amount_msat + FUNDING_SAT * 20

    def send_answer(self, request: Fields) -> Any:
        reply = super().send_answer(request)
        if "counterparty_commitment" not in request and random.random() < 0.1:
            repeated = self.call_slot("UpdateChannel", **request)
            self.record_check("a repeated call has the same reply", repeated == reply, f"slot {self.slot}")
        return reply

    def finish_node_update(self) -> None:
        request = {"counterparty_revocation": self.peer.revoke_commitment()}
        self.send_answer(request | {"holder_commitment": self.build_peer_commitment()} | self.build_answer())

    def commit_update(self, sender: int, update: Fields) -> None:
        """Commits `update` with UpdateChannel or, in 15% of the cases, with single calls."""
        if random.random() < 0.15:
            self.commit_updates(sender, update)
        elif sender == NODE:
            self.send_answer(self.build_answer(update))
            self.finish_node_update()
        else:
            self.send_answer({"holder_commitment": self.build_peer_commitment(update)} | self.build_answer())
            self.send_answer({"counterparty_revocation": self.peer.revoke_commitment()})
        self.session.write_event("update")

    def change_routes(self, **change: object) -> None:
        self.call_slot("UpdateRoutes", changes=[change])

    def try_call(self, method: str, **fields: object) -> bool:
        """Returns False if the gateway refuses the call for good."""
        try:
            self.call_gateway(method, **fields)
        except StatusError as error:
            if error.code != "FAILED_PRECONDITION":
                raise
            return False
        return True

    def receive_htlc(self, amount_msat: int, expiry: int, preimage: bytes) -> int:
        self.commit_update(PEER, build_addition(amount_msat, expiry, preimage))
        return self.count_additions(PEER) - 1

    def offer_htlc(self, update: Fields) -> int | None:
        """Returns the HTLC's id, or None after a refusal. The ticket is then cancelled or dropped."""
        ticket, htlc_id, start = update["add"]["backing"]["ticket"], self.count_additions(NODE), time.monotonic()
        try:
            self.send_answer(self.build_answer(update))
        except StatusError as error:
            if error.code != "FAILED_PRECONDITION":
                raise
            self.peer.parties[NODE].updates.pop()
            self.peer.parties[PEER].commitments.pop()
            if "lnquorum-htlc-id" not in error.trailers:
                self.verify_state("a refused call changes nothing")
                self.change_routes(cancel_ticket=ticket)
                return None
            # The refused commitment was certified, so a version with a probe replaces it.
            probe = build_addition(1, self.session.cluster.height + 200, kind="PROBE", ticket=next(self.tickets))
            probe["add"]["payment_hash"] = PROBE_HASH
            request = self.build_answer(probe)
            request["counterparty_commitment"]["dropped_tickets"] = [ticket]
            self.send_answer(request)
            self.finish_node_update()
            self.commit_update(PEER, {"fail": htlc_id})
            return None
        self.session.write_event("offer", start=start)
        self.finish_node_update()
        self.session.write_event("update")
        return htlc_id

    def record_state(self, name: str, state: Any) -> None:
        """Records the result of GetChannel beside the peer's own state."""
        node, peer = self.peer.parties
        balances, _, htlcs = self.peer.compute_state(NODE, -1)
        expected: Fields = {
            "next_holder_commitment_number": len(node.commitments),
            "holder_revoked_count": node.revoked_count,
            "next_counterparty_commitment_number": len(peer.commitments),
            "counterparty_revoked_count": peer.revoked_count,
            "holder_balance_msat": balances[NODE] + sum(htlc["amount_msat"] for side, htlc in htlcs if side == NODE),
        }
        if peer.revoked_count:
            expected["last_counterparty_secret"] = self.peer.secrets[peer.revoked_count - 1].to_bytes(32)
        actual = {key: getattr(state, key) for key in expected}
        expected["hashes"] = sorted(htlc["payment_hash"] for _, htlc in htlcs)
        actual["hashes"] = sorted(htlc.payment_hash for htlc in state.htlcs)
        expected["next"] = node.points[-1], self.peer.node_nonce
        actual["next"] = state.next_holder_commitment.per_commitment_point, state.next_holder_commitment.nonce
        self.record_check(name, actual == expected, f"slot {self.slot}: expected {expected}, got {actual}")

    def verify_state(self, name: str) -> None:
        self.record_state(name, self.call_slot("GetChannel"))

    def require_refusal(self, name: str, method: str, **fields: object) -> None:
        try:
            self.call_slot(method, **fields)
        except StatusError as error:
            self.record_check(name, error.code in ("FAILED_PRECONDITION", "INVALID_ARGUMENT", "ABORTED"), error)
        else:
            self.record_check(name, False, f"{method} on slot {self.slot} returned OK")

    def require_refused_update(self, name: str, update: Fields) -> None:
        number, nonce = len(self.peer.parties[PEER].commitments), self.peer.nonce.encode_public()
        fields = {"commitment_number": number, "updates": [update], "counterparty_nonce": nonce}
        self.require_refusal(name, "SignCounterpartyCommitment", **fields)
        self.verify_state("a refused call changes nothing")
