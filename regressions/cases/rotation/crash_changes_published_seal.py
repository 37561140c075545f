"""A voter that crashes between two runs of `rotation switch` must repeat its seal on an unfunded channel.

The other voters have sealed themselves by then. With --control the voter does not crash.
"""

import signal

from checks import require_true
from deployment import retry_until
from gateway_rotation_harness import attach_gateway, open_unfunded_channel
from rotation_harness import Rotation, run_scenario

CRASHED_VOTER = "witness0"


def check_repeated_switch(cluster, is_control):
    cluster.set_up(1, slot_pool_size=4)
    with attach_gateway(cluster):
        channel, _ = open_unfunded_channel(cluster)
        channel.call_slot("ForceClose")
    rotation = Rotation(cluster, has_relay=False)
    rotation.generate_keys()
    exchange_directory = rotation.get_exchange_directory("node")
    drain_name, first_name = rotation.start_step("drain", "node"), rotation.start_step("switch", CRASHED_VOTER)
    require_true(retry_until(lambda: list(exchange_directory.glob("*.seal")), 60), "no seal")
    if not is_control:
        start_count = cluster.read_log(CRASHED_VOTER).count("started; waiting")
        cluster.stop_process(first_name, signal.SIGTERM)
        has_restarted = retry_until(lambda: cluster.read_log(CRASHED_VOTER).count("started; waiting") > start_count, 60)
        require_true(has_restarted, f"{CRASHED_VOTER} did not resume")
        cluster.stop_process(CRASHED_VOTER)
    names = [rotation.start_step("switch", name) for name in cluster.voters if name != CRASHED_VOTER]
    require_true(
        retry_until(lambda: len(list(exchange_directory.glob("*-*.signature"))) >= len(names), 60), "no signatures"
    )
    if not is_control:
        rotation.start_step("switch", CRASHED_VOTER)
    status = cluster.wait_for_exit(first_name)
    if status == 0:
        rotation.wait_for_steps([*names, drain_name])
    return status == 0, "a complete rotation", f"status {status} ({cluster.read_last_line(first_name)})"


run_scenario(check_repeated_switch)
