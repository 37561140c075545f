"""Runs the regression cases in parallel, each as a process group with its own cluster.

A case is a script `cases/AREA/NAME.py`. It exits with 0 if the product is correct and with 1 if the bug shows,
and its last line of standard output states the result. With `--control` it leaves the trigger out.

The case of an open bug sets `EXPECTED_FAILURE` to a regular expression. It must then exit with 1, and its last
line must match.

The longest cases start first, by the times in `durations.json`.
"""

import argparse
import ast
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

DIRECTORY = Path(__file__).resolve().parent
DURATIONS_PATH = DIRECTORY / "durations.json"
CASE_TIMEOUT_S = 600
OUTPUT_TAIL_LINE_COUNT = 200
LOG_TAIL_LINE_COUNT = 10


class Case(NamedTuple):
    name: str
    # The script's path and its arguments.
    arguments: list[str]
    expected_failure: str | None = None


def read_expected_failure(path: Path) -> str | None:
    """Returns `EXPECTED_FAILURE` of the script at `path`, without running it."""
    for statement in ast.parse(path.read_text()).body:
        match statement:
            case ast.Assign(targets=[ast.Name(id="EXPECTED_FAILURE")], value=ast.Constant(value=str(pattern))):
                return pattern
    return None


def list_regression_cases(options: list[str]) -> list[Case]:
    return [
        Case(
            f"{path.parent.name}/{path.stem}",
            [str(path), *options],
            None if "--control" in options else read_expected_failure(path),
        )
        for path in sorted(DIRECTORY.glob("cases/*/*.py"))
    ]


def list_interop_cases(binary_directory: Path) -> list[Case]:
    arguments = [str(DIRECTORY.parent / "interop/run.py"), str(binary_directory.resolve() / "lnquorum")]
    names = subprocess.check_output([sys.executable, *arguments, "--list"], text=True).split()
    return [Case(f"interop/{name}", [*arguments, name]) for name in names]


def run_script(arguments: list[str], binary_directory: Path) -> tuple[int, str, list[str]]:
    """Returns the exit status, the last line of standard output, and the ends of all output and logs."""
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as stdout,
        tempfile.TemporaryFile("w+", errors="replace") as stderr,
    ):
        environment = dict(
            os.environ,
            GRPC_VERBOSITY="NONE",
            LNQUORUM_BIN=str(binary_directory.resolve()),
            PYTHONPATH=os.pathsep.join([str(DIRECTORY / "harness"), str(DIRECTORY.parent / "interop")]),
            # With one thread per core in each pool, concurrent clusters exhaust the process ids of a large machine.
            RAYON_NUM_THREADS="4",
            TOKIO_WORKER_THREADS="4",
            TMPDIR=tempfile.gettempdir() if "KEEP_DIRECTORY" in os.environ else directory,
        )
        command = [sys.executable, "-B", "-u", *arguments]
        with subprocess.Popen(command, env=environment, stdout=stdout, stderr=stderr, process_group=0) as process:
            with suppress(subprocess.TimeoutExpired):
                process.wait(CASE_TIMEOUT_S)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        stdout.seek(0)
        stderr.seek(0)
        stdout_lines = stdout.read().splitlines() or [""]
        details = stdout_lines[-OUTPUT_TAIL_LINE_COUNT:] + stderr.read().splitlines()[-OUTPUT_TAIL_LINE_COUNT:]
        for log_path in sorted(Path(directory).glob("*/logs/*.log")):
            log_lines = log_path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
            details += [f"{log_path.stem}: {line}" for line in log_lines]
        return process.returncode, stdout_lines[-1], details


def run_case(binary_directory: Path, case: Case) -> tuple[str, int]:
    """Prints the verdict on `case`: PASS, XFAIL for an open bug, or FAIL. Returns it with the duration in seconds."""
    pattern = case.expected_failure
    start_s = time.monotonic()
    status, result, details = run_script(case.arguments, binary_directory)
    duration_s = round(time.monotonic() - start_s)
    if pattern is None:
        verdict = "PASS" if status == 0 else "FAIL"
    else:
        verdict = "XFAIL" if status == 1 and re.search(pattern, result) else "FAIL"
    lines = [f"{verdict} {case.name} ({duration_s} s): {result}"]
    if verdict == "FAIL":
        expected = "0" if pattern is None else f"1 and a match of EXPECTED_FAILURE {pattern!r}"
        lines.append(f"expected exit status {expected}, got {status}")
        lines += details
    print("\n    ".join(lines) + "\n", end="", flush=True)
    return verdict, duration_s


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary_directory", type=Path, help="directory of lnquorum and lnquorum-device")
    parser.add_argument("filters", nargs="*", default=[""], help="substrings of AREA/NAME; default: all cases")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that every case passes")
    parser.add_argument("--variant", action="append", default=[], help="pass --VARIANT to each case")
    parser.add_argument("--jobs", type=int, default=max(2, (os.cpu_count() or 1) // 2), help="concurrent cases")
    parser.add_argument("--interop", action="store_true", help="add the interoperability cases, as interop/NAME")
    parser.add_argument("--record-durations", action="store_true", help="write this run's times to durations.json")
    arguments = parser.parse_intermixed_args()
    options = [f"--{variant}" for variant in arguments.variant] + (["--control"] if arguments.control else [])
    cases = list_regression_cases(options)
    if arguments.interop:
        cases += list_interop_cases(arguments.binary_directory)
    for name_filter in arguments.filters:
        if not any(name_filter in case.name for case in cases):
            parser.error(f"no case matches {name_filter}")
    cases = [case for case in cases if any(name_filter in case.name for name_filter in arguments.filters)]
    durations_s = json.loads(DURATIONS_PATH.read_text())
    cases.sort(key=lambda case: -durations_s.get(case.name, math.inf))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(partial(run_case, arguments.binary_directory), cases))
    if arguments.record_durations:
        durations_s = {case.name: duration_s for case, (_, duration_s) in zip(cases, results, strict=True)}
        DURATIONS_PATH.write_text(json.dumps(durations_s, indent=0, sort_keys=True) + "\n")
    counts = Counter(verdict for verdict, _ in results)
    print(f"of {len(cases)} cases, {counts['PASS']} pass, {counts['XFAIL']} show an open bug, {counts['FAIL']} fail")
    return int(counts["FAIL"] > 0)


if __name__ == "__main__":
    sys.exit(main())
