"""Checks a gateway's record. The load has already compared each reply with its peer's state."""

from collections import Counter

from cluster_checks import RESUME_TIMEOUT_S, check_output_times, list_outages, list_suspensions, measure_longest_gap_s
from ledger_model import Ledger
from record import Event, Record
from report import TIMED, Report

CLOSE_EVENTS = {"closing", "output_spent", "close_confirmed", "resolved"}


def check_gateway(record: Record, report: Report) -> None:
    events, ledger = record.events, Ledger(record)
    for event in events["check"]:
        report.require(event["name"], event["holds"], f"{event['time']:.2f} s", event["context"])
    for channel in events["channel"]:
        check_close(channel, ledger, report)
    check_calls(record, report)
    report.update_times = [event["time"] for event in events["update"]]
    report.figures["calls"] = dict(Counter(call["code"] for call in events["call"]))
    report.figures["offers"] = len(events["offer"])
    report.figures["payments received, by parts"] = dict(Counter(e["part_count"] for e in events["settlement"]))
    report.figures["closes"] = dict(Counter(channel["close_action"] for channel in events["channel"]))


def check_close(channel: Event, ledger: Ledger, report: Report) -> None:
    require, action = report.require, channel["close_action"]
    spend = ledger.get_spend((bytes.fromhex(channel["outpoint"][0]), channel["outpoint"][1]))
    kind = spend and channel["commitments"].get(spend.txid.hex(), "mutual")
    context = {key: value for key, value in channel.items() if key != "commitments"}, kind, spend and spend.height
    require("P4 no channel closes without a request or a due HTLC", action or not spend, *context)
    if action in ("force_close", "expiry", "offline_sender"):
        require("P2 a requested or due close confirms", spend, *context)
    if not spend:
        return
    require("P1 a broadcast commitment is never revoked", kind != "revoked node", *context)
    if action == "expiry":
        require("no channel closes before its offer expires", channel["offer_expiry"] < spend.height, *context)
        require("no htlc_fulfilled without the peer's claim", "htlc_fulfilled" not in channel["events"], *context)
    foreign_sat, due_sat = ledger.list_foreign_sat(spend), channel["peer_due_msat"] // 1000 * (kind != "revoked peer")
    require(f"P6 our funds reach the wallet: {kind}", sum(foreign_sat) <= due_sat, foreign_sat, *context)
    if claim := channel["claim"]:
        indexes = (i for i, (value_sat, _) in enumerate(spend.outputs) if value_sat == claim["amount_msat"] // 1000)
        heights = [sweep.height for index in indexes if (sweep := ledger.get_spend((spend.txid, index)))]
        is_claimed = heights and heights[0] <= claim["expiry"]
        require("P6 an HTLC with a known preimage is claimed before its expiry", is_claimed, heights, *context)
    for key in "events", "replayed_events":
        require(f"a close has all its {key}", CLOSE_EVENTS <= set(channel[key]), *context)


def check_calls(record: Record, report: Report) -> None:
    calls, outages = record.events["call"], list_outages(record)
    for call in calls:
        is_timely = call["start"] < 0 or measure_longest_gap_s(call["start"], call["time"], outages) <= RESUME_TIMEOUT_S
        report.require(f"{TIMED}P8 each call has a verdict within 5 s of availability", is_timely, call)
    outputs = [call for call in calls if call["has_output"]]
    check_output_times(record, report, [call["time"] for call in outputs])
    for loss in record.events["quorum_loss"]:
        inside = [call for call in outputs if loss["start"] < call["attempt_start"] and call["time"] < loss["time"]]
        report.require("P4 no signature or secret without K devices", not inside, inside[:2])
    for start, end in list_suspensions(record):
        offers = [offer for offer in record.events["offer"] if start < offer["start"] and offer["time"] < end]
        report.require("no new HTLC is signed during a suspension", not offers, offers[:2])
