"""Rebuilds each channel from its BOLT messages and the ledger, and checks every secret and reestablishment."""

from collections import defaultdict
from dataclasses import dataclass, field

from coincurve import PublicKey

from ledger_model import MIN_BUDGETED_SAT, Ledger
from record import CONNECTED, NODE, PEER, Message, Outpoint, Record, Transaction, hash_bytes
from report import Report

WARNING, ERROR, OPEN_CHANNEL, ACCEPT_CHANNEL, FUNDING_CREATED, FUNDING_SIGNED, CHANNEL_READY = 1, 17, 32, 33, 34, 35, 36
SHUTDOWN, ADD, FULFILL, FAIL, COMMITMENT_SIGNED, REVOKE_AND_ACK = 38, 128, 130, 131, 132, 133
FAIL_MALFORMED, REESTABLISH = 135, 136


@dataclass(eq=False)
class Htlc:
    channel: "Channel"
    side: int
    time: float
    amount_msat: int
    payment_hash: bytes = field(repr=False)
    expiry: int
    is_signed: bool = False
    # `fulfilled`, `failed` or `timed out`. The ledger overrides a removal that was sent but not committed.
    outcome: str | None = None
    has_preimage: bool = False
    # When the removal was first sent, and when it became irrevocable.
    end_time: float | None = None
    final_time: float | None = None
    # The senders and types of the messages that the removal still needs.
    due_messages: list[tuple[int, int]] = field(default_factory=list, repr=False)

    def is_budgeted(self) -> bool:
        return self.amount_msat >= 1000 * MIN_BUDGETED_SAT


class Channel:
    def __init__(self, opening: Message, report: Report) -> None:
        self.require, self.peer, self.opener, self.id = report.require, opening.peer, opening.side, b""
        self.funding_sat, push_msat = opening.read_integer(66), opening.read_integer(74)
        self.initial_msat = push_msat if opening.side == PEER else 1000 * self.funding_sat - push_msat
        self.outpoint: Outpoint = (b"", 0)
        # These are by side.
        self.basepoints = {opening.side: opening.data[188:221]}
        self.points = {opening.side: [opening.data[287:320]]}
        self.secrets: list[list[bytes]] = [[], []]
        self.unsigned_ids: list[list[int]] = [[], []]
        self.last_finalized: list[list[Htlc]] = [[], []]
        self.htlcs: dict[tuple[int, int], Htlc] = {}
        self.removals: list[Htlc] = []
        self.last_offer_ids: list[int] = []
        # The number of the peer's next commitment, and how many of its secrets the node has acknowledged.
        self.next_number, self.acknowledged_count = 1, 0
        self.has_funding_signed = self.has_sent_shutdown = False
        self.error: Message | None = None
        self.spend: Transaction | None = None
        self.close_kind: str | None = None

    def __repr__(self) -> str:
        close = f", {self.close_kind} at {self.spend.height}" if self.spend else ""
        return f"<{self.id.hex()[:8]}..{self.id.hex()[-4:]}{close}>"

    def compute_balance_msat(self) -> int:
        paid = (htlc for htlc in self.htlcs.values() if htlc.outcome == "fulfilled")
        return self.initial_msat + sum(htlc.amount_msat * (1 if htlc.side == PEER else -1) for htlc in paid)

    def forget_unsigned_htlcs(self) -> None:
        for side in PEER, NODE:
            while self.unsigned_ids[side]:
                self.htlcs.pop((side, self.unsigned_ids[side].pop()), None)
        for htlc in self.removals:
            # An unsigned removal must be sent again.
            if len(htlc.due_messages) == 4:
                htlc.due_messages = []

    def handle_message(self, message: Message) -> None:
        if message.type == FUNDING_SIGNED:
            self.has_funding_signed = True
        elif message.type == CHANNEL_READY and len(self.points[message.side]) == 1:
            self.points[message.side].append(message.data[34:67])
        elif message.type == ERROR:
            self.error = self.error or message
        elif message.type == SHUTDOWN and message.side == NODE:
            self.has_sent_shutdown = True
        elif message.type == ADD:
            self.handle_addition(message)
        elif message.type in (FULFILL, FAIL, FAIL_MALFORMED):
            self.handle_removal(message)
        elif message.type == COMMITMENT_SIGNED:
            self.handle_commitment(message)
        elif message.type == REVOKE_AND_ACK:
            self.handle_revocation(message)
        elif message.type == REESTABLISH:
            self.handle_reestablish(message)

    def handle_addition(self, message: Message) -> None:
        side, htlc_id, payment_hash = message.side, message.read_integer(34), message.data[50:82]
        earlier = self.htlcs.get((side, htlc_id))
        # The node may replace a commitment that the peer has not received.
        if not earlier or earlier.payment_hash != payment_hash:
            amount_msat, expiry = message.read_integer(42), message.read_integer(82, 4)
            htlc = Htlc(self, side, message.time, amount_msat, payment_hash, expiry)
            self.htlcs[side, htlc_id] = htlc
            self.unsigned_ids[side].append(htlc_id)

    def handle_removal(self, message: Message) -> None:
        side, outcome = message.side, "fulfilled" if message.type == FULFILL else "failed"
        htlc = self.htlcs[1 - side, message.read_integer(34)]
        if side == NODE:
            self.require("P3 the outcome of an HTLC never changes", htlc.outcome in (None, outcome), htlc)
        if message.type == FULFILL:
            htlc.has_preimage = True
            self.require("P6 a preimage matches its hash", hash_bytes(message.data[42:74]) == htlc.payment_hash, htlc)
        htlc.outcome, htlc.end_time = outcome, htlc.end_time or message.time
        htlc.due_messages = [(side, COMMITMENT_SIGNED), (1 - side, REVOKE_AND_ACK)]
        htlc.due_messages += [(1 - side, COMMITMENT_SIGNED), (side, REVOKE_AND_ACK)]
        if htlc not in self.removals:
            self.removals.append(htlc)

    def advance_removals(self, message: Message) -> list[Htlc]:
        """Returns the HTLCs whose removal `message` makes irrevocable."""
        advanced = [htlc for htlc in self.removals if htlc.due_messages[:1] == [(message.side, message.type)]]
        for htlc in advanced:
            htlc.due_messages.pop(0)
        finalized = [htlc for htlc in advanced if not htlc.due_messages]
        self.removals = [htlc for htlc in self.removals if htlc not in finalized]
        return finalized

    def handle_commitment(self, message: Message) -> None:
        htlc_ids, self.unsigned_ids[message.side] = self.unsigned_ids[message.side], []
        for htlc_id in htlc_ids:
            self.htlcs[message.side, htlc_id].is_signed = True
        self.advance_removals(message)
        if message.side == NODE:
            self.last_offer_ids = htlc_ids
            self.acknowledged_count = max(self.acknowledged_count, self.next_number - 1)
            self.next_number += 1
            is_revoked = self.acknowledged_count <= len(self.secrets[PEER])
            self.require("P5 no signature precedes the peer's revocation", is_revoked, self, message.time)

    def handle_revocation(self, message: Message) -> None:
        side, secret, point = message.side, message.data[34:66], message.data[66:99]
        secrets, points = self.secrets[side], self.points[side]
        if secrets[-1:] == [secret]:
            self.require("P3 a retransmitted point is unchanged", points[-1] == point, self, message.time)
        else:
            if side == NODE:
                is_valid = PublicKey.from_valid_secret(secret).format() == points[len(secrets)]
                self.require("P1 secrets are released in order, and match their points", is_valid, self, message.time)
            secrets.append(secret)
            points.append(point)
            self.last_finalized[side] = self.advance_removals(message)
        for htlc in self.last_finalized[side]:
            htlc.final_time = message.time

    def handle_reestablish(self, message: Message) -> None:
        commitment_number, revocation_number = message.read_integer(34), message.read_integer(42)
        if message.side == PEER:
            for htlc_id in self.last_offer_ids if commitment_number < self.next_number else []:
                self.htlcs.pop((NODE, htlc_id), None)
            self.next_number = commitment_number
            return
        is_unrevoked = commitment_number > len(self.secrets[NODE])
        self.require("P3 reestablish names no revoked commitment", is_unrevoked, self, message.time)
        last_secrets = self.secrets[PEER][revocation_number - 1 : revocation_number]
        has_secret = not revocation_number or last_secrets == [message.data[50:82]]
        is_complete = has_secret and revocation_number >= self.acknowledged_count
        self.require("P5 reestablish has every acknowledged secret", is_complete, self, message.time)
        self.acknowledged_count = max(self.acknowledged_count, revocation_number)
        if revocation_number < len(self.secrets[PEER]):
            for htlc in self.last_finalized[PEER]:
                htlc.final_time = None

    def get_obscuring_factor(self) -> int:
        return int.from_bytes(hash_bytes(self.basepoints[self.opener] + self.basepoints[1 - self.opener])[-6:])

    def handle_close(self, spend: Transaction, ledger: Ledger) -> None:
        self.spend, key = spend, self.basepoints[NODE][1:]
        number = ((spend.sequence & 0xFFFFFF) << 24 | spend.lock_time & 0xFFFFFF) ^ self.get_obscuring_factor()
        tweak = hash_bytes(hash_bytes(b"TapTweak") * 2 + key)
        to_remote_script = b"\x51\x20" + PublicKey(b"\2" + key).add(tweak).format()[1:]
        if spend.lock_time >> 24 != 0x20:
            self.close_kind = "mutual"
        elif all(script != to_remote_script for _, script in spend.outputs):
            self.close_kind = "node commitment"
            self.require("P1 a broadcast commitment is never revoked", number >= len(self.secrets[NODE]), self)
        # P5 covers only acknowledged secrets, so a node that missed the last one cannot punish its commitment.
        elif (
            number < self.acknowledged_count or number < len(self.secrets[PEER]) and not ledger.list_foreign_sat(spend)
        ):
            self.close_kind = "breach"
        else:
            self.close_kind = "peer commitment"
        for index, (value_sat, _) in enumerate(spend.outputs):
            if claim := ledger.spends.get((spend.txid, index)):
                htlcs = [h for h in self.htlcs.values() if h.amount_msat // 1000 == value_sat]
                htlcs = [htlc for htlc in htlcs if htlc.final_time is None] or htlcs
                hashes = set(map(hash_bytes, claim[0].witnesses[claim[1]]))
                if paid := [htlc for htlc in htlcs if htlc.payment_hash in hashes]:
                    paid[-1].has_preimage = True
                # A penalty takes every output of a breach, whatever its HTLC's outcome.
                if self.close_kind == "breach":
                    continue
                if paid:
                    paid[-1].outcome = "fulfilled"
                elif len(htlcs) == 1 and htlcs[0].final_time is None:
                    htlcs[0].outcome = "timed out"


def build_channels(record: Record, ledger: Ledger, report: Report) -> dict[bytes, Channel]:
    """Returns the channels whose funding has confirmed, by id."""
    openings: dict[bytes, Channel] = {}
    channels: dict[bytes, Channel] = {}
    channels_by_peer: dict[int, list[Channel]] = defaultdict(list)
    for message in record.messages:
        if message.side == CONNECTED:
            for channel in channels_by_peer[message.peer]:
                channel.forget_unsigned_htlcs()
        elif message.type == OPEN_CHANNEL:
            openings[message.data[34:66]] = Channel(message, report)
        elif message.type == ACCEPT_CHANNEL:
            channel = openings[message.channel_id]
            channel.basepoints[message.side] = message.data[140:173]
            channel.points[message.side] = [message.data[239:272]]
        elif message.type == FUNDING_CREATED:
            channel = openings.pop(message.channel_id)
            channel.outpoint = message.data[34:66], message.read_integer(66, 2)
            channel.id = (message.read_integer(34, 32) ^ channel.outpoint[1]).to_bytes(32)
            channels[channel.id] = channel
            channels_by_peer[message.peer].append(channel)
        elif message.channel_id in channels:
            channels[message.channel_id].handle_message(message)
    # A simulated peer funds its channel even without the node's `funding_signed`. The node never agreed to that one.
    channels = {key: c for key, c in channels.items() if c.outpoint[0] in ledger.transactions and c.has_funding_signed}
    for channel in channels.values():
        if spend := ledger.get_spend(channel.outpoint):
            channel.handle_close(spend, ledger)
    return channels
