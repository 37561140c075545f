"""Plays a node and its peers on the channels of a gateway."""

import os
import random
import struct
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import grpc

from checks import CheckError
from deployment import retry_until
from gateway_client import Gateways, LoadedChannel, StatusError
from peer import NODE, PEER, build_addition, build_fulfillment
from session import Session, draw_amount_msat
from taproot import encode_output, hash_bytes

EXPIRY_GAP_BLOCKS = 44
# No outage of a run lasts this many blocks.
LONG_EXPIRY_BLOCKS = 400
FEE_SCRIPT = b"\x00\x20" + hash_bytes(b"\x51")


class Forward(NamedTuple):
    preimage: bytes
    ticket: int
    amount_msat: int
    expiry: int
    incoming_id: int
    outgoing_id: int


class GatewayLoad:
    def __init__(self, session: Session) -> None:
        self.session, self.cluster, self.gateways = session, session.cluster, Gateways(session)
        self.record_check, self.lock, self.is_draining = self.gateways.record_check, threading.Lock(), True
        self.events: dict[int, list[Any]] = defaultdict(list)
        with ThreadPoolExecutor(8) as pool:
            self.channels = list(pool.map(LoadedChannel, [self.gateways] * session.options.channel_count))
        # Each peer pays for its commitment from a confirmed output.
        self.fee_outpoints = {channel: self.gateways.fund_script(FEE_SCRIPT, 10_500) for channel in self.channels}
        self.cluster.generate_blocks(6)
        for channel in self.channels:
            channel.call_slot("ActivateChannel", counterparty_second_point=channel.peer.parties[PEER].points[1])
        self.idle_channels = list(self.channels)

    def start_load(self) -> None:
        threading.Thread(target=self.follow_events, daemon=True).start()
        rate, run = self.session.options.forwards_per_s, self.run_scenario
        self.session.repeat_action(partial(run, self.send_forward, 2), 1 / rate, True)
        for action in self.reestablish_channel, self.query_superseded_gateway:
            self.session.repeat_action(partial(run, action, 1), 5 / rate, True)
        requests: list[tuple[str, Callable[[], None], float]] = [
            ("pay", partial(run, self.send_payment, 1), 1.5),
            ("invoice", lambda: run(self.receive_payment, random.choice([1, 2, 3, 5])), 1),
            ("interrupted_invoice", lambda: run(self.abandon_received_parts, random.choice([2, 3])), 15),
            ("expiry", partial(run, self.expire_forward, 2), 10),
            ("expiry", partial(run, self.abandon_paid_forward, 2), 15),
            ("close", partial(run, self.close_channel, 1), 10),
        ]
        for name, scenario, interval_s in requests:
            self.session.repeat_request(name, scenario, interval_s, True)

    def follow_events(self) -> None:
        cursor = b""
        while True:
            # The timeout moves the stream to the active gateway.
            with suppress(grpc.RpcError):
                request = self.gateways.build_request("FollowEvents", cursor=cursor)
                for event in self.gateways.stubs[self.cluster.node_name].FollowEvents(request, timeout=3):
                    cursor = event.cursor
                    self.events[event.slot].append(event)
            time.sleep(0.2)

    def run_scenario(self, scenario: Callable[..., None], channel_count: int) -> None:
        """Runs `scenario` on `channel_count` idle channels. Half of the draws prefer recently used ones."""
        with self.lock:
            idle = self.idle_channels
            if len(idle) < channel_count + 2:
                return
            draws = (random.random() ** random.choice([1, 6]) for _ in range(channel_count))
            channels = [idle.pop(-1 - int(len(idle) * draw)) for draw in draws]
        self.run_on_channels(scenario, *channels)
        with self.lock:
            self.idle_channels += [channel for channel in channels if not (channel.close_action or channel.has_failed)]

    def run_on_channels(self, scenario: Callable[..., None], *channels: LoadedChannel) -> None:
        name = "P4 a valid call succeeds, with valid signatures and secrets"
        try:
            scenario(*channels)
        except (StatusError, CheckError) as error:
            overdue_slots = [channel.slot for channel in channels if channel.is_overdue()]
            is_due = isinstance(error, StatusError) and error.code == "ABORTED" and error.slot in overdue_slots
            frames = [frame.name for frame in traceback.extract_tb(error.__traceback__)]
            self.record_check(name, is_due, f"{error}; slots {[channel.slot for channel in channels]}; {frames}")
            for channel in channels:
                channel.has_failed = True
        else:
            self.record_check(name, True)
        for channel in channels:
            if not channel.close_action and channel.is_overdue():
                channel.close_action = "overdue"
            channel.deadline_height = None

    def start_forward(self, incoming: LoadedChannel, outgoing: LoadedChannel, distance: int) -> Forward | None:
        """Returns None if the forward was refused, and has been failed back."""
        amount_msat = max(draw_amount_msat(), 0 if distance == LONG_EXPIRY_BLOCKS else random.randrange(6, 60) * 10**6)
        if not (incoming.can_send(PEER, amount_msat) and outgoing.can_send(NODE, amount_msat)):
            return None
        preimage, ticket, expiry = os.urandom(32), next(outgoing.tickets), self.cluster.height + distance
        outgoing.deadline_height = expiry + 2
        htlc_id = incoming.receive_htlc(amount_msat, expiry + EXPIRY_GAP_BLOCKS, preimage)
        route = {"slot": outgoing.slot, "ticket": ticket, "amount_msat": amount_msat, "cltv_expiry": expiry}
        changes = [{"route_htlc": {"htlc_id": htlc_id, "route": route}}]
        if not incoming.try_call("UpdateRoutes", slot=incoming.slot, changes=changes):
            incoming.commit_update(NODE, {"fail": htlc_id})
            return None
        backing = {"kind": "FORWARD", "ticket": ticket, "source_slot": incoming.slot, "source_htlc_id": htlc_id}
        outgoing_id = outgoing.offer_htlc(build_addition(amount_msat, expiry, preimage, **backing))
        if outgoing_id is None:
            self.fail_forward(incoming, outgoing, htlc_id, ticket)
            return None
        if random.random() < 0.03:
            name = "a routed HTLC cannot be failed or unrouted"
            incoming.require_refusal(name, "UpdateRoutes", changes=[{"unroute_htlc": {"id": htlc_id}}])
            incoming.require_refused_update(name, {"fail": htlc_id})
            backing["ticket"] = random.choice([ticket, next(outgoing.tickets)])
            update = build_addition(amount_msat, expiry, preimage, **backing)
            outgoing.require_refused_update("an incoming HTLC backs one forward", update)
        return Forward(preimage, ticket, amount_msat, expiry, htlc_id, outgoing_id)

    def fail_forward(self, incoming: LoadedChannel, outgoing: LoadedChannel, htlc_id: int, ticket: int) -> None:
        incoming.change_routes(unroute_htlc={"id": htlc_id})
        incoming.commit_update(NODE, {"fail": htlc_id})
        outgoing.change_routes(forget_release=ticket)

    def send_forward(self, incoming: LoadedChannel, outgoing: LoadedChannel) -> None:
        if not (forward := self.start_forward(incoming, outgoing, LONG_EXPIRY_BLOCKS)):
            return
        if random.random() < 0.15:
            outgoing.commit_update(PEER, {"fail": forward.outgoing_id})
            self.fail_forward(incoming, outgoing, forward.incoming_id, forward.ticket)
        else:
            outgoing.commit_update(PEER, build_fulfillment(forward.outgoing_id, forward.preimage))
            incoming.commit_update(NODE, build_fulfillment(forward.incoming_id, forward.preimage))
            outgoing.change_routes(forget_preimage={"id": forward.ticket})

    def send_payment(self, channel: LoadedChannel) -> None:
        amount_msat, preimage, expiry = draw_amount_msat(), os.urandom(32), self.cluster.height + LONG_EXPIRY_BLOCKS
        update = build_addition(amount_msat, expiry, preimage, kind="ALLOWANCE", ticket=next(channel.tickets))
        if channel.can_send(NODE, amount_msat) and (htlc_id := channel.offer_htlc(update)) is not None:
            channel.commit_update(PEER, random.choice([build_fulfillment(htlc_id, preimage), {"fail": htlc_id}]))

    def settle_parts(self, channels: tuple[LoadedChannel, ...], distance: int) -> dict[LoadedChannel, Any]:
        """Receives a part on each channel. Returns their fulfillments, or none if all have been refused and failed."""
        preimage, expiry, htlc_ids = os.urandom(32), self.cluster.height + distance, {}
        for channel in channels:
            amount_msat = max(draw_amount_msat(), 0 if distance == LONG_EXPIRY_BLOCKS else 6_000_000)
            if channel.can_send(PEER, amount_msat):
                channel.deadline_height = expiry - 17
                htlc_ids[channel] = channel.receive_htlc(amount_msat, expiry, preimage)
        parts, try_call = [{"slot": c.slot, "htlc_id": htlc_ids[c]} for c in htlc_ids], channels[0].try_call
        is_backed = parts and all(try_call("RequestAllowance", **part) for part in parts[: random.randrange(4)])
        if not (is_backed and try_call("SettlePayment", preimage=preimage, parts=parts)):
            for channel, htlc_id in htlc_ids.items():
                channel.commit_update(NODE, {"fail": htlc_id})
            return {}
        self.session.write_event("settlement", part_count=len(parts))
        if random.random() < 0.2:
            is_settled = try_call("SettlePayment", preimage=preimage, parts=parts[::-1])
            self.record_check("a settled payment stays settled", is_settled, parts)
            channel = random.choice(list(htlc_ids))
            channel.require_refused_update("no part of a settled payment fails", {"fail": htlc_ids[channel]})
        return {channel: build_fulfillment(htlc_id, preimage) for channel, htlc_id in htlc_ids.items()}

    def receive_payment(self, *channels: LoadedChannel) -> None:
        for channel, update in self.settle_parts(channels, LONG_EXPIRY_BLOCKS).items():
            channel.commit_update(NODE, update)

    def abandon_received_parts(self, *channels: LoadedChannel) -> None:
        """Fulfills at most one part of a settled payment, so the others must be claimed on the ledger."""
        for channel, update in self.settle_parts(channels, random.randrange(36, 44)).items():
            if channel is channels[0] and random.random() < 0.5:
                channel.commit_update(NODE, update)
            else:
                self.abandon_incoming_htlc(channel)

    def abandon_incoming_htlc(self, channel: LoadedChannel) -> None:
        htlc = channel.peer.compute_state(NODE, -1)[2][-1][1]
        channel.close_action = "offline_sender"
        channel.claim = {"amount_msat": htlc["amount_msat"], "expiry": htlc["cltv_expiry"]}

    def abandon_paid_forward(self, incoming: LoadedChannel, outgoing: LoadedChannel) -> None:
        """The recipient fulfills the forward while the sender is offline."""
        if forward := self.start_forward(incoming, outgoing, random.randrange(16, 22)):
            outgoing.commit_update(PEER, build_fulfillment(forward.outgoing_id, forward.preimage))
            self.abandon_incoming_htlc(incoming)

    def expire_forward(self, incoming: LoadedChannel, outgoing: LoadedChannel) -> None:
        """The recipient never resolves the forward. The outgoing channel closes, and the incoming one stays open."""
        if not (forward := self.start_forward(incoming, outgoing, random.randrange(16, 22))):
            return
        outgoing.offer_expiry = forward.expiry
        self.close_channel(outgoing, random.choice(["expiry", "expiry", "force_close", "latest", "breach"]))

        def list_failures() -> list[Any]:
            return [event.htlc_failed for event in self.events[outgoing.slot] if event.HasField("htlc_failed")]

        retry_until(lambda: list_failures() or not self.is_draining, 10**6, 0.2)
        failures = [failure for failure in list_failures() if failure.backing.ticket == forward.ticket]
        is_timely = failures and self.cluster.height < forward.expiry + EXPIRY_GAP_BLOCKS
        context = f"slot {outgoing.slot} {outgoing.close_action} {forward[1:]} at height {self.cluster.height}"
        self.record_check("an unpaid forward gets htlc_failed before the incoming expiry", is_timely, context)
        for failure in failures[:1]:
            point = failure.evidence.confirmed_commitment_point
            incoming.change_routes(unroute_htlc={"id": forward.incoming_id, "confirmed_commitment_point": point})
            incoming.commit_update(NODE, {"fail": forward.incoming_id})

    def close_channel(self, channel: LoadedChannel, action: str | None = None) -> None:
        node, peer = channel.peer.parties
        action = action or random.choice(
            ["force_close", "latest", "mutual"] + ["breach"] * 2 * (peer.revoked_count > 0)
        )
        channel.close_action = action
        if action == "force_close":
            transaction = channel.call_slot("ForceClose").transaction
            expected = channel.peer.build_commitment(NODE, len(node.commitments) - 1)[0]
            is_latest = transaction == expected.encode_transaction(transaction[-68:-4])
            self.record_check("ForceClose returns the latest commitment", is_latest, f"slot {channel.slot}")
            name = "P1 a signed commitment is never revoked"
            channel.require_refusal(name, "RevokeHolderCommitment", commitment_number=node.revoked_count)
        elif action == "mutual":
            self.gateways.broadcast_transaction(channel.sign_closing(NODE, 2_000))
        elif action != "expiry":
            number = peer.revoked_count if action == "latest" else random.randrange(peer.revoked_count)
            outpoints = (channel.peer.build_commitment(PEER, number)[0].compute_txid(), 0), self.fee_outpoints[channel]
            inputs = b"".join(struct.pack("<32sIBI", *outpoint, 0, 0) for outpoint in outpoints)
            outputs, witnesses = b"\x01" + encode_output((500, FEE_SCRIPT)), b"\x00\x01\x01\x51"
            child = struct.pack("<IBBB", 3, 0, 1, 2) + inputs + outputs + witnesses + bytes(4)
            self.gateways.call_ledger("submitpackage", [channel.peer.signed_commitments[number].hex(), child.hex()])

    def reestablish_channel(self, channel: LoadedChannel) -> None:
        channel.verify_state("P3 GetChannel equals the peer's state")
        if number := channel.peer.parties[NODE].revoked_count:
            secret = channel.call_slot("RevokeHolderCommitment", commitment_number=number - 1).per_commitment_secret
            is_valid = random.random() < 0.5
            claim = {"commitment_number": number - 1, "per_commitment_secret": secret if is_valid else os.urandom(32)}
            verdict = channel.call_slot("CheckHolderSecret", **claim).verdict
            self.record_check("CheckHolderSecret accepts only the secret", verdict == is_valid, channel.slot)
        name = "the latest commitment is never revoked"
        channel.require_refusal(name, "RevokeHolderCommitment", commitment_number=number)

    def query_superseded_gateway(self, channel: LoadedChannel) -> None:
        name = "a superseded gateway returns no stale state"
        request = self.gateways.build_request("GetChannel", slot=channel.slot)
        try:
            channel.record_state(name, self.gateways.stubs[self.cluster.get_standby()].GetChannel(request, timeout=0.5))
        except grpc.RpcError as error:
            self.record_check(name, error.code().name not in ("ABORTED", "FAILED_PRECONDITION"), error.details())

    def wait_until_idle(self) -> None:
        self.is_draining = False

    def verify_channels(self) -> None:
        """Compares each open channel with its peer's state, and then adds and fails one HTLC on it."""

        def verify_channel(channel: LoadedChannel) -> None:
            channel.verify_state("P3 GetChannel equals the peer's state")
            htlc_id = channel.receive_htlc(1000, self.cluster.height + LONG_EXPIRY_BLOCKS, os.urandom(32))
            channel.commit_update(NODE, {"fail": htlc_id})

        with ThreadPoolExecutor(8) as pool:
            channels = [channel for channel in self.channels if not (channel.close_action or channel.has_failed)]
            list(pool.map(partial(self.run_on_channels, verify_channel), channels))

    def finish_record(self) -> None:
        """Writes each channel's expected outcome, and the events that a stream with an empty cursor replays."""
        replayed = defaultdict(set)
        with suppress(grpc.RpcError):
            request = self.gateways.build_request("FollowEvents")
            for event in self.gateways.stubs[self.cluster.node_name].FollowEvents(request, timeout=8):
                replayed[event.slot].add(event.WhichOneof("kind"))
        for channel in self.channels:
            peer, messages_by_nonce = channel.peer, defaultdict(set)
            for _, node_nonce, peer_nonce, sighash in peer.partial_signatures:
                messages_by_nonce[node_nonce].add((peer_nonce, sighash))
            is_single_use = all(len(messages) == 1 for messages in messages_by_nonce.values())
            self.record_check("no nonce signs two messages", is_single_use, f"slot {channel.slot}")
            commitments = {
                peer.build_commitment(owner, number)[0].compute_txid().hex(): (
                    "revoked " * (number < party.revoked_count) + ("node" if owner == NODE else "peer")
                )
                for owner, party in enumerate(peer.parties if channel.close_action or channel.has_failed else ())
                for number in range(min(len(party.commitments), len(party.points)))
            }
            balances, _, htlcs = peer.compute_state(NODE, -1)
            due_msat = balances[PEER] + sum(htlc["amount_msat"] for side, htlc in htlcs if side == PEER)
            self.session.write_event(
                "channel",
                slot=channel.slot,
                outpoint=[peer.funding_txid.hex(), peer.funding_index],
                close_action=channel.close_action,
                commitments=commitments,
                offer_expiry=channel.offer_expiry,
                claim=channel.claim,
                peer_due_msat=due_msat - (channel.claim["amount_msat"] if channel.claim else 0),
                events=sorted({event.WhichOneof("kind") for event in self.events[channel.slot]}),
                replayed_events=sorted(replayed[channel.slot]),
            )
