"""Runs the interoperability cases in parallel, each in its own process and on its own local cluster."""

import argparse
import importlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import grpc

from checks import CheckError
from cluster import format_error, run_cluster
from registry import ANCHOR_CASE_NAMES, CASES


def run_case(binary: str, uses_anchors: bool, name: str) -> bool:
    start_coordinator, case = CASES[name]
    try:
        with run_cluster(binary) as cluster:
            if uses_anchors or name in ANCHOR_CASE_NAMES:
                cluster.use_anchors()
            start_coordinator(cluster)
            case(cluster)
    except (CheckError, grpc.RpcError, ConnectionError) as error:
        print(f"FAIL {name}: {' '.join(format_error(error).split())}")
        return False
    print(f"PASS {name}")
    return True


def run_case_process(binary: str, uses_anchors: bool, name: str) -> bool:
    options = ["--anchors"] if uses_anchors else []
    result = subprocess.run([sys.executable, __file__, *options, binary, name], capture_output=True, text=True)
    print(result.stdout, end="", flush=True)
    if result.returncode != 0 and f"FAIL {name}:" not in result.stdout:
        print(f"FAIL {name}: {result.stderr.strip()}", flush=True)
    return result.returncode == 0


def main() -> int:
    # Importing a module registers its cases.
    for path in sorted(Path(__file__).parent.glob("*_cases.py")):
        importlib.import_module(path.stem)
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"cases: {', '.join(CASES)}")
    parser.add_argument("binary", help="path of lnquorum")
    parser.add_argument("cases", nargs="*", help="names of cases, or of their modules; default: all")
    parser.add_argument("--jobs", type=int, default=max(4, (os.cpu_count() or 1) // 2), help="concurrent cases")
    parser.add_argument("--anchors", action="store_true", help="use keyed anchors in every case")
    parser.add_argument("--list", action="store_true", help="print the names of the cases, and run none")
    arguments = parser.parse_args()
    names: list[str] = []
    for selector in arguments.cases or CASES:
        matches = [name for name, (_, case) in CASES.items() if selector in (name, case.__module__)]
        names += matches or parser.error(f"unknown case {selector}")
    if arguments.list:
        print("\n".join(names))
        return 0
    if len(names) == 1:
        return int(not run_case(arguments.binary, arguments.anchors, names[0]))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        pass_count = sum(executor.map(partial(run_case_process, arguments.binary, arguments.anchors), names))
    print(f"{pass_count} of {len(names)} cases passed")
    return int(pass_count < len(names))


if __name__ == "__main__":
    sys.exit(main())
