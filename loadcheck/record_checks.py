"""Checks a record against the promises, with code that shares nothing with the product, and prints the result."""

from collections import Counter

from cluster_checks import check_cluster, list_outages
from command_checks import check_commands
from gateway_checks import check_gateway
from node_checks import NodeChecks
from record import Record
from report import Report


def check_record(record: Record) -> Report:
    report = Report()
    check_cluster(record, report)
    if record.options["coordinator"] == "gateway":
        check_gateway(record, report)
    else:
        node = NodeChecks(record, report)
        node.run_checks()
        check_commands(node)
    return report


def print_report(record: Record, report: Report) -> None:
    counts, outages = Counter(time // 1 for time in report.update_times), list_outages(record)
    seconds = range(int(record.events["load_end"][0]["time"]))
    available = [second for second in seconds if not any(start < second + 1 and second < end for start, end in outages)]
    print("faults:", dict(sorted(Counter(event["fault"] for event in record.events["fault"]).items())))
    for kind in "pay", "invoice", "close", "open", "amend", "withdraw":
        if record.events[kind]:
            print(f"{kind}, by exit status:", dict(Counter(event["status"] for event in record.events[kind])))
    for name, figure in report.figures.items():
        print(f"{name}: {figure}")
    for description, window in ("of load", seconds), ("without an outage", available):
        rate = sum(counts[second] for second in window) / max(1, len(window))
        print(f"HTLC changes: {rate:.0f} a second in the {len(window)} s {description}")
    for name, contexts in report.violations.items():
        print(f"VIOLATED {name}: {len(contexts)} of {report.counts[name]}")
        for context in contexts[:3]:
            print(f"    {context[:1500]}")
    for event in record.events["harness_error"][:3]:
        print("HARNESS ERROR", event["text"])
    violation_count = sum(map(len, report.violations.values()))
    print(f"{report.counts.total()} checks of {len(report.counts)} kinds, {violation_count} violations")
