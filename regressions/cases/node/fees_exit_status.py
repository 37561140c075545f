"""`fees set` exits with 1, "will not take effect", if the node is killed after it has written the policy.

The script kills the node as soon as a file of `data/payments` changes.
--control: it kills the node after the command has exited.
"""

import signal

from node_actions import start_command
from node_harness import run_scenario

ATTEMPT_COUNT = 25


def read_modification_times(paths):
    return [path.stat().st_mtime_ns for path in paths]


def check_exit_status(cluster, is_control):
    for base_msat in range(1, ATTEMPT_COUNT + 1):
        cluster.call_node({"list_history": {}})
        paths = [path for path in (cluster.node_directory / "data" / "payments").rglob("*") if path.is_file()]
        initial_times = read_modification_times(paths)
        with start_command(cluster, "fees", "set", "--base-msat", base_msat, "--proportional-ppm", 0) as process:
            while process.poll() is None and (is_control or read_modification_times(paths) == initial_times):
                pass
            cluster.stop_last_process(signal.SIGKILL)
            output = " ".join(process.communicate(timeout=60)[0].split())
        cluster.start_node()
        if process.returncode == 1 and cluster.call_node("get_fees")["default"]["base_msat"] == base_msat:
            return (
                f"expected exit status 0 or 3, or unchanged fees, got 1 and base_msat {base_msat} in effect: {output}"
            )
    return None


run_scenario(check_exit_status)
