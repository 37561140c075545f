"""Checks the reference node's channels, HTLCs and funds."""

import itertools
import json
import math
from collections import Counter, defaultdict

from channel_model import COMMITMENT_SIGNED, REESTABLISH, REVOKE_AND_ACK, Channel, Htlc, build_channels
from cluster_checks import (
    RESUME_TIMEOUT_S,
    check_output_times,
    describe_command,
    list_outages,
    list_suspensions,
    measure_longest_gap_s,
)
from ledger_model import Ledger
from options import THRESHOLD
from record import CONNECTED, NODE, PEER, Event, Record
from report import TIMED, Report

MIN_EXPIRY_GAP_BLOCKS = 34
# The node closes this long after an offer's expiry.
OFFER_CLOSE_BLOCKS = 2
# An expired forward below this amount is failed back this long before the incoming HTLC's expiry.
WRITE_OFF_MSAT, WRITE_OFF_BLOCKS = 10_000_000, 6
# The simulated peers' contest delay, and the blocks in which the sweep reaches its depth.
RESOLUTION_BLOCKS = 144 + 30


def list_gap_intervals(amendments: list[Event]) -> list[tuple[int, float, float]]:
    """Returns each value of `min_expiry_gap_blocks`, and the first and last time at which it may have been in force."""
    intervals = [(MIN_EXPIRY_GAP_BLOCKS, -math.inf, math.inf)]
    for event in amendments:
        key, _, value = event["act"].partition("=")
        # Exit status 1 is a refusal. After any other but 0, the earlier values may remain.
        if key.endswith("min_expiry_gap_blocks") and event["status"] != 1:
            if event["status"] == 0:
                intervals = [(gap_blocks, start, min(end, event["time"])) for gap_blocks, start, end in intervals]
            intervals.append((int(value), event["start"], math.inf))
    return intervals


class NodeChecks:
    def __init__(self, record: Record, report: Report) -> None:
        self.record, self.events, self.report, self.require = record, record.events, report, report.require
        self.ledger, self.has_node = Ledger(record), not record.events["lost"]
        self.channels = build_channels(record, self.ledger, report)
        # The signed HTLCs of each payment hash.
        self.incoming: dict[bytes, list[Htlc]] = defaultdict(list)
        self.outgoing: dict[bytes, list[Htlc]] = defaultdict(list)
        self.htlcs = [htlc for channel in self.channels.values() for htlc in channel.htlcs.values() if htlc.is_signed]
        for htlc in self.htlcs:
            (self.incoming if htlc.side == PEER else self.outgoing)[htlc.payment_hash].append(htlc)
        # The onions are opaque, so each incoming HTLC that pays no invoice counts as a forward.
        invoices = [json.loads(event["stdout"]) for event in self.events["invoice"] if event["status"] == 0]
        invoice_hashes = {bytes.fromhex(invoice["payment_hash"]) for invoice in invoices}
        self.sources = [htlc for htlc in self.htlcs if htlc.side == PEER and htlc.payment_hash not in invoice_hashes]
        self.forwards = [(htlc, targets) for htlc in self.sources if (targets := self.outgoing[htlc.payment_hash])]
        # A simulated peer that has broadcast a commitment stops updating, even if that never confirms.
        actions = self.events["peer_close"]
        self.abandoned_ids = {bytes.fromhex(event["channel_id"]) for event in actions if event["action"] != "shutdown"}

    def run_checks(self) -> None:
        for channel in self.channels.values():
            self.check_close(channel)
        for source, targets in self.forwards:
            self.check_forward(source, targets)
        for event in self.events["channel_list"]:
            self.check_states(event)
        self.check_totals()
        self.check_endings()
        self.check_availability()
        self.report.update_times = [time for htlc in self.htlcs for time in (htlc.time, htlc.end_time) if time]
        self.report.figures["forwards"] = dict(Counter(source.outcome for source, _ in self.forwards))
        self.report.figures["refused forwards"] = len(self.sources) - len(self.forwards)
        self.report.figures["closes"] = dict(Counter(channel.close_kind for channel in self.channels.values()))

    def is_active(self, channel: Channel) -> bool:
        return self.has_node and not channel.spend and channel.id not in self.abandoned_ids

    def has_due_htlc(self, channel: Channel) -> bool:
        """Returns whether an HTLC's removal was still revocable at the height at which it closes its channel."""
        close_height = channel.spend.height if channel.spend else self.ledger.height
        # Each `min_expiry_gap_blocks` that may have been in force before the close, with its last height.
        gaps = [
            (gap_blocks, self.record.get_height(end + RESUME_TIMEOUT_S))
            for gap_blocks, start, end in list_gap_intervals(self.events["amend"])
            if self.record.get_height(start) <= close_height
        ]
        for htlc in channel.htlcs.values():
            # The voters record a message only after the relay has.
            last_height = self.record.get_height(htlc.final_time + RESUME_TIMEOUT_S if htlc.final_time else 1e9)
            last_height = min(last_height, close_height)
            if htlc.side == NODE:
                if htlc.expiry + OFFER_CLOSE_BLOCKS <= last_height:
                    return True
            # An incoming HTLC with a known preimage is due half of `min_expiry_gap_blocks` before its expiry.
            elif any(htlc.expiry + -gap_blocks // 2 <= min(last_height, end_height) for gap_blocks, end_height in gaps):
                related = self.incoming[htlc.payment_hash] + self.outgoing[htlc.payment_hash]
                if any(other.has_preimage for other in related):
                    return True
        return False

    def check_close(self, channel: Channel) -> None:
        commands = [event for event in self.events["close"] if event["channel_id"] == channel.id.hex()]
        actions = [event["action"] for event in self.events["peer_close"] if event["channel_id"] == channel.id.hex()]
        error = channel.error and (channel.error.time, channel.error.side, channel.error.data[36:])
        context = channel, error, actions, [(event["is_forced"], describe_command(event)) for event in commands]
        is_forced = channel.id in self.abandoned_ids or any(e["is_forced"] and e["status"] != 1 for e in commands)
        has_failed = channel.close_kind != "mutual" and (channel.error or self.has_node and channel.spend)
        is_justified = is_forced or not has_failed or self.has_due_htlc(channel)
        self.require("P4 no channel fails without a request or a due HTLC", is_justified, *context)
        if any(event["status"] == 0 for event in commands):
            self.require("P2 a close with exit status 0 confirms", channel.spend, *context)
        elif commands and self.has_node and not actions and all(event["status"] == 1 for event in commands):
            is_open = not channel.has_sent_shutdown and (not channel.spend or self.has_due_htlc(channel))
            self.require("a close with exit status 1 has no effect", is_open, *context)
        if channel.has_sent_shutdown and self.has_node:
            self.require("a mutual close continues until it confirms", channel.spend, *context)
        if channel.spend:
            foreign_sat = self.ledger.list_foreign_sat(channel.spend)
            due_sat = (channel.funding_sat - channel.compute_balance_msat() // 1000) * (channel.close_kind != "breach")
            name = f"P6 our funds reach the wallet: {channel.close_kind}"
            self.require(name, sum(foreign_sat) <= due_sat, channel, foreign_sat, f"the peer is due {due_sat} sat")

    def check_forward(self, source: Htlc, targets: list[Htlc]) -> None:
        target = targets[0]
        is_covered = target.amount_msat <= source.amount_msat and target.expiry + MIN_EXPIRY_GAP_BLOCKS <= source.expiry
        self.require("an incoming HTLC covers its only forward", len(targets) == 1 and is_covered, source, targets)
        is_written_off = (
            source.outcome == "failed"
            and target.amount_msat < WRITE_OFF_MSAT
            and self.record.get_height((source.end_time or 0) + 1) >= source.expiry - WRITE_OFF_BLOCKS
        )
        if target.outcome == "fulfilled" and not is_written_off:
            # A penalty takes the incoming HTLC, or takes back a forward whose fulfillment was not irrevocable.
            is_punished = source.channel.close_kind == "breach"
            is_punished |= target.channel.close_kind == "breach" and not target.final_time
            is_uneconomic = not source.is_budgeted() and not self.is_active(source.channel)
            is_claimed = source.outcome == "fulfilled" or is_punished or is_uneconomic
            self.require("P6 a paid forward is claimed", is_claimed, source, target)
        if source.outcome == "failed" and not target.channel.spend and not is_written_off:
            is_ordered = target.outcome == "failed" and (target.end_time or 0) < (source.end_time or 0)
            self.require("no fail-back while the forward is offered", is_ordered, source, target)

    def check_states(self, event: Event) -> None:
        states = {bytes.fromhex(state["channel_id"]): state for state in event["channels"]}
        for channel in self.channels.values():
            state = states.get(channel.id, {})
            if self.is_active(channel):
                expected = {"phase": "ready", "local_balance_msat": channel.compute_balance_msat()}
                expected["pending_htlc_count"] = 0
                if event is self.events["channel_list"][-1]:
                    expected |= {
                        "local_number": len(channel.secrets[NODE]),
                        "remote_number": len(channel.secrets[PEER]),
                    }
                actual = {key: state.get(key) for key in expected}
                name = "P3 the state equals the messages, also after a power loss and a lost node disk"
                self.require(name, actual == expected, channel, f"expected {expected}, got {actual}")
            elif channel.spend and event is self.events["channel_list"][0]:
                pending = [htlc for htlc in channel.htlcs.values() if not htlc.final_time]
                last_height = max([channel.spend.height, *(htlc.expiry for htlc in pending)]) + RESOLUTION_BLOCKS
                if last_height < self.record.get_height(event["time"]) and all(map(Htlc.is_budgeted, pending)):
                    self.require("a resolved channel is closed", state.get("phase", "closed") == "closed", state)

    def check_totals(self) -> None:
        offers = [t[0] for _, t in self.forwards if t[0].end_time and t[0].is_budgeted()]
        changes = [(h.time, h.amount_msat) for h in offers] + [(h.end_time or 0, -h.amount_msat) for h in offers]
        peak_sat = max(itertools.accumulate(change for _, change in sorted(changes)), default=0) // 1000
        self.require("forwards in flight fit the reserve", peak_sat <= self.record.options["fee_reserve_sat"])
        self.report.figures["peak of forwards in flight, sat"] = peak_sat
        for start, end in list_suspensions(self.record):
            signed = [targets for source, targets in self.forwards if start < source.time and targets[0].time < end]
            self.require("no new HTLC is signed during a suspension", not signed, start, end, signed[:2])

    def check_endings(self) -> None:
        for event in self.events["peer_violations"]:
            self.require("P4 the peers detect no protocol violation", not event["notes"], event["notes"])
        for htlc in self.htlcs:
            if self.is_active(htlc.channel):
                self.require("P8 every HTLC on an open channel ends", htlc.outcome, htlc)
            elif htlc.side == NODE and not htlc.end_time and htlc.is_budgeted():
                spend = htlc.channel.spend
                is_closed = spend.height <= htlc.expiry + 20 if spend else self.ledger.height < htlc.expiry + 20
                self.require(f"{TIMED}an expired offer's channel closes within 20 blocks", is_closed, htlc)
        for event in self.events["probes"]:
            self.require("P8 a channel is open after the faults", event["outcomes"])
            for channel_id, outcome in event["outcomes"].items():
                # A peer without a balance cannot send the probe.
                is_answered = outcome == "failed" or "balance" in str(outcome)
                self.require("P8 every open channel updates after the faults", is_answered, channel_id, outcome)
        for event in self.events["stored_secrets"]:
            # The history of a closed channel is deleted (docs/storage.md#the-history).
            for channel in (channel for channel in self.channels.values() if not channel.spend):
                for number, secret in enumerate(channel.secrets[PEER]):
                    if (count := event["device_counts"].get(secret.hex())) is not None:
                        self.require("P5 each acknowledged secret is on K devices", count >= THRESHOLD, channel, number)
        for event in self.events["recovery"]:
            self.require("P7 each recovery command succeeds", event["status"] == 0, describe_command(event))
        for event in self.events["recovery_end"]:
            scripts = self.ledger.own_scripts - {self.ledger.scripts["destination"]}
            balance_sat = self.ledger.get_balance_sat(scripts, self.ledger.height)
            is_paid_out = event["status"] == 0 and not balance_sat
            self.require("P7 the sweep pays out the wallet and the reserve", is_paid_out, event, balance_sat)
            for channel in self.channels.values():
                self.require("P7 a recovery closes every channel", channel.spend, channel)

    def check_availability(self) -> None:
        outputs = (m for m in self.record.messages if m.side == NODE and m.type in (COMMITMENT_SIGNED, REVOKE_AND_ACK))
        times, outages = [message.time for message in outputs], list_outages(self.record)
        check_output_times(self.record, self.report, times)
        for loss in self.events["quorum_loss"]:
            # An output that K devices had already returned can still be on its way.
            inside = [time for time in times if loss["start"] + 1 < time < loss["time"]]
            self.require(f"{TIMED}P4 no signature or secret 1 s after the loss of K devices", not inside, loss)
        # A failed HTLC is an update too, so offers have their own check.
        pairs = itertools.pairwise(event for event in self.events["amend"] if event["act"] in ("suspend", "resume"))
        pauses = [(a["start"], b["time"]) for a, b in pairs if a["act"] == "suspend" or a["status"] != 0]
        load_end = self.events["load_end"][0]["time"]
        offer_times = sorted(targets[0].time for _, targets in self.forwards if targets[0].time < load_end)
        for start, end in itertools.pairwise([0, *offer_times, load_end]):
            is_short = measure_longest_gap_s(start, end, sorted(outages + pauses)) <= RESUME_TIMEOUT_S
            self.require(f"{TIMED}P8 forwards are offered within 5 s of availability", is_short, start, end)
        for channel, start, end in self.list_reply_intervals():
            # A channel that is closing on the ledger answers nothing.
            if channel.id not in self.abandoned_ids and channel.close_kind in (None, "mutual"):
                is_short = start < 0 or measure_longest_gap_s(start, end, outages) <= RESUME_TIMEOUT_S
                self.require(f"{TIMED}P8 a channel replies within 5 s of availability", is_short, channel, start, end)

    def list_reply_intervals(self) -> list[tuple[Channel, float, float]]:
        """Returns how long each `commitment_signed` and `channel_reestablish` of a peer waited for its reply."""
        intervals: list[tuple[Channel, float, float]] = []
        # By peer, the time of each request of its connection, or None once the node has sent `channel_reestablish`.
        requests: dict[int, dict[tuple[Channel, int], float | None]] = defaultdict(dict)
        for message in self.record.messages:
            pending, channel = requests[message.peer], self.channels.get(message.channel_id)
            if message.side >= CONNECTED:
                intervals += [(key[0], t, message.time) for key, t in pending.items() if t and not key[0].spend]
                pending.clear()
            elif channel and message.side == PEER and message.type in (COMMITMENT_SIGNED, REESTABLISH):
                reply_type = REESTABLISH if message.type == REESTABLISH else REVOKE_AND_ACK
                pending.setdefault((channel, reply_type), message.time)
            elif channel and message.side == NODE:
                if start := pending.pop((channel, message.type), None):
                    intervals.append((channel, start, message.time))
                if message.type == REESTABLISH:
                    pending[channel, REESTABLISH] = None
        return intervals
