#!/usr/bin/env python3
"""Prints one JSON line a second with the counters of this Linux machine and of a cluster's processes on it.

A process belongs to the cluster if its `--dir` is below DIRECTORY. `summarize_timing.py` reads the output.
"""

import argparse
import json
import os
import socket
import time
from contextlib import suppress
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_machine() -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, iowait, irq, softirq, steal = (count / TICKS_PER_S for count in ticks)
    interfaces = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "user_s": user + nice,
        "kernel_s": system + irq + softirq,
        "iowait_s": iowait,
        "steal_s": steal,
        "idle_s": idle,
        "sent_bytes": max(int(fields[8]) for fields in interfaces),
    }


def read_process(path: Path) -> dict[str, float]:
    stat = (path / "stat").read_text().rpartition(")")[2].split()
    io = dict(line.split(": ") for line in (path / "io").read_text().splitlines())
    return {
        "user_s": int(stat[11]) / TICKS_PER_S,
        "kernel_s": int(stat[12]) / TICKS_PER_S,
        "written_bytes": int(io["write_bytes"]),
    }


def read_processes(directory: Path) -> dict[str, dict[str, float]]:
    processes = {}
    for path in Path("/proc").glob("[0-9]*"):
        # A process can end at any time, and most have no `--dir`.
        with suppress(OSError, ValueError, IndexError):
            arguments = (path / "cmdline").read_text().split("\0")
            process_directory = (path / "cwd" / arguments[arguments.index("--dir") + 1]).resolve()
            if directory in process_directory.parents and "lnquorum" in arguments[0]:
                processes[process_directory.name] = read_process(path)
    return processes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--duration-s", type=int, default=3600)
    arguments = parser.parse_args()
    for _ in range(arguments.duration_s):
        sample = {
            "time_s": time.time(),
            "machine": {socket.gethostname(): read_machine()},
            "process": read_processes(arguments.directory.resolve()),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
