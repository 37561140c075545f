"""Has pytest collect the regression and interoperability cases, and run each as a process group with its own cluster.

A regression case is a script `cases/AREA/NAME.py`. It exits with 0 if the product is correct and with 1 if the bug
shows, and its last line of standard output states the result. With `--control` it leaves the trigger out.

The case of an open bug sets `EXPECTED_FAILURE` to a regular expression. It must then exit with 1, and its last
line must match.

An interoperability case is a registered function of `interop/*_cases.py`.
"""

import ast
import importlib
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
INTEROP_DIRECTORY = DIRECTORY.parent / "interop"
DURATIONS_PATH = DIRECTORY / "durations.json"
CASE_TIMEOUT_S = 600
OUTPUT_TAIL_LINE_COUNT = 200
LOG_TAIL_LINE_COUNT = 10
SUMMARY_LINE_LENGTH = 600


class ExpectedFailureError(Exception):
    """The case of an open bug has failed for its stated reason."""


class Case(pytest.Item):
    def __init__(self, *, arguments: list[str], expected_failure: str | None, name: str, parent: pytest.File) -> None:
        """`arguments` are the script's path and its arguments."""
        super().__init__(name, parent)
        self.arguments, self.expected_failure = arguments, expected_failure
        if expected_failure is not None:
            self.add_marker(pytest.mark.xfail(reason=expected_failure, raises=ExpectedFailureError, strict=True))

    def reportinfo(self) -> tuple[Path, int, str]:
        return self.path, 0, self.name

    def runtest(self) -> None:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
            directory = Path(temporary_directory)
            if output_directory := self.config.option.output_directory:
                directory = output_directory.resolve() / self.name
                directory.mkdir(parents=True)
            status, stdout, stderr = run_script(self.arguments, self.config.option.binary_directory, directory)
            for title, lines in ("stdout", stdout), ("stderr", stderr):
                self.add_report_section("call", title, "\n".join(lines[-OUTPUT_TAIL_LINE_COUNT:]))
            if status == 0:
                return
            result = stdout[-1] if stdout else ""
            if status == 1 and self.expected_failure is not None and re.search(self.expected_failure, result):
                raise ExpectedFailureError(result)
            self.add_report_section("call", "process logs", "\n".join(read_log_tails(directory)))
        causes = [f"timeout after {CASE_TIMEOUT_S} s" if status is None else f"exit status {status}"]
        if self.expected_failure is not None:
            causes.append(f"expected exit status 1 and a match of EXPECTED_FAILURE {self.expected_failure!r}")
        causes += [f"{title}: {lines[-1]}" for title, lines in (("stdout", stdout), ("stderr", stderr)) if lines]
        pytest.fail("; ".join(cause[:SUMMARY_LINE_LENGTH] for cause in causes), pytrace=False)


class RegressionScript(pytest.File):
    def collect(self) -> Iterator[Case]:
        variants = self.config.option.variant
        yield Case.from_parent(
            self,
            name=self.path.stem,
            arguments=[str(self.path), *(f"--{variant}" for variant in variants)],
            expected_failure=None if "control" in variants else read_expected_failure(self.path),
        )


class InteropModule(pytest.File):
    def collect(self) -> Iterator[Case]:
        # Importing a module registers its cases.
        module_name = importlib.import_module(self.path.stem).__name__
        options = ["--anchors"] if "anchors" in self.config.option.variant else []
        for name, (_, function) in importlib.import_module("registry").CASES.items():
            if function.__module__ == module_name:
                arguments = [str(INTEROP_DIRECTORY / "run_case.py"), module_name, name, *options]
                yield Case.from_parent(self, name=name, arguments=arguments, expected_failure=None)


class DurationRecorder:
    """Updates `durations.json` with the times of this run."""

    def __init__(self) -> None:
        self.durations_s = json.loads(DURATIONS_PATH.read_text())

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.when == "call":
            self.durations_s[report.nodeid] = round(report.duration)

    def pytest_sessionfinish(self) -> None:
        DURATIONS_PATH.write_text(json.dumps(self.durations_s, indent=0, sort_keys=True) + "\n")


def read_expected_failure(path: Path) -> str | None:
    """Returns `EXPECTED_FAILURE` of the script at `path`, without running it."""
    for statement in ast.parse(path.read_text()).body:
        match statement:
            case ast.Assign(targets=[ast.Name(id="EXPECTED_FAILURE")], value=ast.Constant(value=str(pattern))):
                return pattern
    return None


def run_script(
    arguments: list[str], binary_directory: Path, temporary_directory: Path
) -> tuple[int | None, list[str], list[str]]:
    """Returns the exit status, or None after CASE_TIMEOUT_S, and the lines of standard output and standard error."""
    environment = dict(
        os.environ,
        GRPC_VERBOSITY="NONE",
        LNQUORUM_BIN=str(binary_directory.resolve()),
        PYTHONPATH=os.pathsep.join([str(DIRECTORY / "harness"), str(INTEROP_DIRECTORY)]),
        # With one thread per core in each pool, concurrent clusters exhaust the process ids of a large machine.
        RAYON_NUM_THREADS="4",
        TOKIO_WORKER_THREADS="4",
        TMPDIR=str(temporary_directory),
    )
    command, status = [sys.executable, "-B", "-u", *arguments], None
    with (
        tempfile.TemporaryFile("w+", errors="replace") as stdout,
        tempfile.TemporaryFile("w+", errors="replace") as stderr,
    ):
        with subprocess.Popen(command, env=environment, stdout=stdout, stderr=stderr, process_group=0) as process:
            try:
                with suppress(subprocess.TimeoutExpired):
                    status = process.wait(CASE_TIMEOUT_S)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        stdout.seek(0)
        stderr.seek(0)
        return status, stdout.read().rstrip().splitlines(), stderr.read().rstrip().splitlines()


def read_log_tails(directory: Path) -> Iterator[str]:
    for path in sorted([*directory.glob("*/*.log"), *directory.glob("*/logs/*.log")]):
        for line in path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
            yield f"{path.stem}: {line}"


def pytest_addoption(parser: pytest.Parser) -> None:
    add_option = parser.getgroup("lnquorum").addoption
    add_option(
        "--binary-directory",
        type=Path,
        default=DIRECTORY.parent / "target/debug",
        help="directory of lnquorum and lnquorum-device; default: target/debug",
    )
    add_option("--variant", action="append", default=[], help="pass --VARIANT to each case, such as control or anchors")
    add_option("--output-directory", type=Path, help="keep each case's deployment and logs in this new directory")
    add_option("--record-durations", action="store_true", help="write this run's times to durations.json")


def pytest_configure(config: pytest.Config) -> None:
    if config.option.record_durations and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


def pytest_pycollect_makemodule(module_path: Path, parent: pytest.Collector) -> pytest.File | None:
    if module_path.is_relative_to(DIRECTORY / "cases"):
        return RegressionScript.from_parent(parent, path=module_path)
    if module_path.parent == INTEROP_DIRECTORY:
        return InteropModule.from_parent(parent, path=module_path)
    return None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Orders `items` longest first, by `durations.json`. A case without a time counts as the longest."""
    durations_s = json.loads(DURATIONS_PATH.read_text())
    items.sort(key=lambda item: -durations_s.get(item.nodeid, math.inf))
    # xdist first gives each worker two consecutive items, so each of the longest is followed by one of the shortest.
    worker_count = getattr(config, "workerinput", {}).get("workercount", 0)
    if len(items) >= 2 * worker_count:
        for worker_index in range(worker_count):
            items.insert(2 * worker_index + 1, items.pop())
