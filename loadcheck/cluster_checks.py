"""The checks that apply to both the node and the gateway."""

import itertools
import json

from options import THRESHOLD
from record import Event, Record
from report import TIMED, Report

# P8 names no bound. This one starts 2 s after a fault's end, which leaves time for a process to start.
RESUME_TIMEOUT_S = 5
START_TIME_S = 2
Interval = tuple[float, float]


def describe_command(event: Event) -> str:
    interval = f"{event['start']:.2f}..{event['time']:.2f} s"
    return f"[{interval} on {event['disk']}: exit {event['status']} {event['stderr'].strip()[-200:]}]"


def list_outages(record: Record) -> list[Interval]:
    """Returns the intervals that P8 does not cover: with a fault of the node, or with too many faulty voters."""
    faults = [(event["start"], event["time"] + START_TIME_S, event["name"]) for event in record.list_faults("voter_")]
    # A voter in a dispute counts as faulty until it is replaced (docs/operations.md).
    liars = (event for event in record.list_faults("voter_lie") if event["detail"] in ("wrong_point", "equivocate"))
    faults += [(event["start"], record.events["load_end"][0]["time"], event["name"]) for event in liars]
    times = sorted({time for fault in faults for time in fault[:2]})
    outages = [
        (start, end)
        for start, end in itertools.pairwise(times)
        if len({name for first, last, name in faults if first <= start < last}) > record.options["witness_count"]
    ]
    outages += [(event["start"], event["time"] + START_TIME_S) for event in record.list_faults("node_", "cluster_")]
    return sorted(outages + [(event["time"] - 1, float("inf")) for event in record.events["lost"]])


def measure_longest_gap_s(start: float, end: float, outages: list[Interval]) -> float:
    """Returns the length of the longest part of `start`..`end` outside the sorted `outages`."""
    longest_s, position = 0.0, start
    for outage_start, outage_end in [*(outage for outage in outages if outage[0] < end), (end, end)]:
        longest_s, position = max(longest_s, outage_start - position), max(position, outage_end)
    return longest_s


def list_suspensions(record: Record) -> list[Interval]:
    """Returns the intervals from each completed `suspend` to the start of the next amendment."""
    pairs = itertools.pairwise(record.events["amend"])
    return [(a["time"], b["start"]) for a, b in pairs if a["act"] == "suspend" and a["status"] == 0]


def check_cluster(record: Record, report: Report) -> None:
    events, require = record.events, report.require
    for event in events["audit"]:
        is_clean = event["status"] == 0 and not json.loads(event["stdout"])["findings"]
        require("P1 P2 the audit with K-1 colluders finds nothing", is_clean, event["stdout"][:500], event["stderr"])
    # A watchtower continues, and pays only from budgets (docs/on-chain.md#the-pool-and-the-wallet).
    for event in (event for event in events["disk_failure"] if not event["name"].startswith("watchtower")):
        require("a failed write or sync stops the process with an error", (event["status"] or 0) > 0, event)
    require("no process exits by itself", not events["unexpected_exit"], events["unexpected_exit"])
    amendment_count = sum(event["status"] == 0 for event in events["amend"])
    for event in events["status"]:
        reserve = event["status"]["fee_reserve"]
        is_free = reserve and 0 < reserve["free_sat"] == reserve["fee_output_sat"] and not reserve["unbudgeted_sat"]
        require("all fee outputs are free once no HTLC is pending", is_free, event["time"], reserve)
        for voter in event["status"]["voters"]:
            require("an amendment reaches every voter", (voter["settings_version"] or 0) >= amendment_count, voter)
            is_ready = voter["state"] in ("ready", "slow") and not (voter["history"] or {}).get("missing_count")
            require("each voter is ready, with the whole history", is_ready, voter)
            if voter["name"] not in record.start["byzantine_voters"]:
                require("no honest voter is blamed", not voter["fault_count"], voter)
    check_rotations(record, report)


def check_rotations(record: Record, report: Report) -> None:
    commands = record.events["rotation"]
    if commands:
        report.require("a rotation completes", any(e["detail"] for e in record.list_faults("cluster_rotation")))
    # docs/rotation.md#interruptions: a ballot or a partly recorded close refuses a rotation, whose abort must succeed.
    reasons = "are in a ballot on slot", "have recorded the force close of slot"
    refused = {event["exchange"] for event in commands if any(reason in event["stderr"] for reason in reasons)}
    for event in commands:
        if event["exchange"] not in refused or event["arguments"].split()[1] not in ("switch", "drain"):
            context = event["arguments"], describe_command(event)
            report.require("each rotation command succeeds", event["status"] == 0, *context)


def check_output_times(record: Record, report: Report, times: list[float]) -> None:
    """Checks the sorted `times` at which the coordinator has sent a signature or a secret."""
    outages, load_end = list_outages(record), record.events["load_end"][0]["time"]
    for start, end in itertools.pairwise([0, *(time for time in times if 0 < time < load_end), load_end]):
        if end - start > 1:
            is_short = measure_longest_gap_s(start, end, outages) <= RESUME_TIMEOUT_S
            report.require(f"{TIMED}P8 updates continue with {THRESHOLD - 1} faulty voters", is_short, start, end)
