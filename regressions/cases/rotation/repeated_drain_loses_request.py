"""A `rotation drain --wait` that is killed and repeated while the node waits for a voter must complete.

The control has the same stopped voter, and does not kill the command.
"""

import signal

from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario

DRAIN_OPTIONS = "--timeout-s 30"


def check_repeated_drain(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    rotation = Rotation(cluster)
    rotation.generate_keys()
    cluster.stop_process("witness1", signal.SIGTERM)
    drain_name = rotation.start_step("drain", "node", DRAIN_OPTIONS)
    require_true(retry_until(lambda: "suspending the updates" in cluster.read_log("node")), "the node did not suspend")
    if not is_control:
        request_path = cluster.directory / "node/drain-request.bin"
        first_request = request_path.read_bytes()
        rotation.start_step("drain", "node", DRAIN_OPTIONS)
        require_true(retry_until(lambda: request_path.read_bytes() != first_request), "no second request")
    cluster.start_participant("witness1")
    rotation.prepare_switch()
    status = cluster.wait_for_exit(drain_name)
    return status == 0, "exit status 0", f"exit status {status} ({cluster.read_last_line(drain_name)})"


run_scenario(check_repeated_drain)
