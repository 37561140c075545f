#!/usr/bin/env python3
"""Prints where the time of a run went, as Markdown tables; see docs/benchmark.md.

Each PATH is a process's log with the target `timing` (NAME.log), or an output of `sample_usage.py` (NAME.jsonl).
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from statistics import fmean

EVENT = re.compile(r"(\S+) +TRACE .*\btiming: (\w+) (.*)")


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def format_durations(durations_us: list[int]) -> list[str]:
    durations_us.sort()
    percentiles = [durations_us[int(fraction * (len(durations_us) - 1))] for fraction in (0.5, 0.9, 0.99, 1)]
    return [str(len(durations_us)), *(f"{value / 1000:.1f}" for value in (fmean(durations_us), *percentiles))]


def summarize_logs(paths: list[Path], start_s: float, end_s: float) -> None:
    durations_us: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
    last_vote_counts: Counter[str] = Counter()
    for path in paths:
        for line in path.open(errors="replace"):
            match = EVENT.match(line)
            if not match or not start_s <= datetime.fromisoformat(match[1]).timestamp() < end_s:
                continue
            fields = dict(field.split("=") for field in match[3].split())
            subject = f"{match[2]} of voter {fields['voter']}" if "voter" in fields else match[2]
            stages_us = {name.removesuffix("_us"): int(value) for name, value in fields.items() if name.endswith("_us")}
            if len(stages_us) > 1:
                stages_us["total"] = sum(stages_us.values())
            for stage, duration_us in stages_us.items():
                durations_us[f"{path.stem}: {subject}", stage].append(duration_us)
            if match[2] == "last_vote":
                last_vote_counts[fields["voter"]] += 1
    print_table(
        ["Event", "Stage", "Count", "Mean, ms", "p50", "p90", "p99", "Maximum"],
        ([*key, *format_durations(durations_us[key])] for key in sorted(durations_us, key=lambda key: key[0])),
    )
    print_table(
        ["Voter", "Quorums that its vote completed"],
        ([voter, f"{count / last_vote_counts.total():.0%}"] for voter, count in sorted(last_vote_counts.items())),
    )


def summarize_usage(paths: list[Path], kind: str, start_s: float, end_s: float) -> None:
    """Prints the rate of each counter: seconds become cores, and bytes MB/s."""
    series: defaultdict[str, list[tuple[float, dict[str, float]]]] = defaultdict(list)
    for sample in (json.loads(line) for path in paths for line in path.open()):
        if start_s <= sample["time_s"] < end_s:
            for name, counters in sample[kind].items():
                series[name].append((sample["time_s"], counters))
    header, rows = [kind.capitalize()], []
    for name, samples in sorted(series.items()):
        (first_s, first), (last_s, last) = samples[0], samples[-1]
        if last_s > first_s:
            header[1:] = (key.replace("_bytes", ", MB/s").removesuffix("_s") for key in first)
            rates = ((last[key] - first[key]) / (last_s - first_s) / (1e6 if "bytes" in key else 1) for key in first)
            rows.append([name, *(f"{rate:.2f}" for rate in rates)])
    print_table(header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", metavar="PATH", type=Path, nargs="+")
    parser.add_argument("--start-s", type=float, required=True, help="Unix time at which the interval starts")
    parser.add_argument("--duration-s", type=float, required=True)
    arguments = parser.parse_args()
    interval = (arguments.start_s, arguments.start_s + arguments.duration_s)
    summarize_logs([path for path in arguments.paths if path.suffix == ".log"], *interval)
    for kind in ("process", "machine"):
        summarize_usage([path for path in arguments.paths if path.suffix == ".jsonl"], kind, *interval)


if __name__ == "__main__":
    main()
