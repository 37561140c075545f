"""Runs one interoperability case on a new cluster. pytest starts this script, with LNQUORUM_BIN set."""

import argparse
import importlib
import sys
import traceback

import grpc

from checks import CheckError
from cluster import format_error, run_cluster
from registry import ANCHOR_CASE_NAMES, CASES


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module", help="name of the module that registers the case")
    parser.add_argument("name", help="name of the case")
    parser.add_argument("--anchors", action="store_true", help="use keyed anchors")
    arguments = parser.parse_args()
    importlib.import_module(arguments.module)
    start_coordinator, case = CASES[arguments.name]
    try:
        with run_cluster() as cluster:
            if arguments.anchors or arguments.name in ANCHOR_CASE_NAMES:
                cluster.use_anchors()
            start_coordinator(cluster)
            case(cluster)
    except (CheckError, grpc.RpcError, ConnectionError) as error:
        traceback.print_exc()
        print(" ".join(format_error(error).split()))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
