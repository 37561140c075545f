"""Maps a case's result to its last line of output and its exit status."""

import sys
import time
import traceback

IS_CONTROL = "--control" in sys.argv
START_TIME_S = time.monotonic()


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME_S:6.1f}]", *values, flush=True)


def exit_with_result(check):
    """Runs `check`, which returns (is_correct, summary), and exits with 0, with 1, or with 2 after an exception."""
    try:
        is_correct, summary = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(summary, flush=True)
    sys.exit(0 if is_correct else 1)


def run_check(check):
    """As `exit_with_result`, for a `check` that returns (is_correct, expected, actual)."""

    def format_result():
        is_correct, expected, actual = check()
        return is_correct, f"expected: {expected}; got: {actual}"

    exit_with_result(format_result)


def run_cluster_check(create_cluster, check):
    """As `run_check`, for `check(cluster, is_control)` inside the context `create_cluster()`."""

    def run_on_cluster():
        with create_cluster() as cluster:
            return check(cluster, IS_CONTROL)

    run_check(run_on_cluster)
