"""Runs a cluster of real processes under load and faults, records what its clients see, and checks that record.

The exit status is 0 without a violation, 1 with one, and 2 after an error of the harness.
"""

import argparse
import dataclasses
import os
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from options import FAULTS, REQUESTS, SCENARIOS, Options
from record import Record
from record_checks import check_record, print_report
from report import TIMED

REPOSITORY = Path(__file__).resolve().parent.parent


def parse_arguments() -> tuple[argparse.Namespace, Options]:
    epilog = f"Faults: {', '.join(FAULTS)}. Requests: {', '.join(REQUESTS)}. options.py describes each option."
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog)
    parser.add_argument("path", type=Path, help="the directory of the lnquorum program, or a record to check again")
    parser.add_argument("scenario", choices=SCENARIOS, nargs="?", default="node")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the record and the logs")
    parser.add_argument("--allow-slow", action="store_true", help="exit with 0 if only timed checks fail")
    choices = {"coordinator": ["node", "gateway"], "ending": ["restart", "watchtowers", "recovery"]}
    for name, default in dataclasses.asdict(Options()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), choices=choices.get(name))
    arguments = parser.parse_args()
    changes = {name: value for name, value in vars(arguments).items() if hasattr(Options, name) and value is not None}
    options = dataclasses.replace(SCENARIOS[arguments.scenario], **changes)
    if unknown_names := {*options.list_enabled(), *options.skip.split(",")} - {"", *FAULTS, *REQUESTS}:
        parser.error(f"unknown faults or requests: {', '.join(sorted(unknown_names))}")
    if options.coordinator == "gateway" and options.ending != "restart":
        parser.error(f"--ending {options.ending} requires --coordinator node")
    if not (arguments.path / "lnquorum").is_file() and ".jsonl" not in arguments.path.suffixes:
        parser.error(f"{arguments.path} is neither a directory with lnquorum nor a .jsonl record")
    return arguments, options


def create_record(binary_directory: Path, output_directory: Path, options: Options) -> Path:
    # The harness reads these when it is imported.
    os.environ.update(LNQUORUM_BIN=str(binary_directory.resolve()), GRPC_VERBOSITY="NONE")
    sys.path += [str(REPOSITORY / "regressions/harness"), str(REPOSITORY / "interop")]
    tempfile.tempdir = str(output_directory)
    from phases import record_run

    record_run(options, output_directory / "record.jsonl")
    return output_directory / "record.jsonl"


def check_file(path: Path, allows_slow: bool) -> int:
    record = Record.read_file(path)
    report = check_record(record)
    print_report(record, report)
    has_violation = any(not (allows_slow and name.startswith(TIMED)) for name in report.violations)
    return 2 if record.events["harness_error"] else int(has_violation)


def main() -> int:
    arguments, options = parse_arguments()
    if arguments.path.is_file():
        return check_file(arguments.path, arguments.allow_slow)
    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="loadcheck-"))).resolve()
    status = check_file(create_record(arguments.path, directory, options), arguments.allow_slow)
    if status or arguments.output_directory:
        print(f"The record and the logs are in {directory}.")
    else:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
