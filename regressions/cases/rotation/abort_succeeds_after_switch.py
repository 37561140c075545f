"""`rotation abort` must not exit with 0 on voters that have switched, while the node has the old manifest."""

import signal

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario


def check_abort(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.start_all()
    rotation = Rotation(cluster)
    rotation.generate_keys()
    drain_name = rotation.start_step("drain", "node")
    require_true(retry_until((rotation.get_exchange_directory("relay") / "node.drain").exists, 60), "no node.drain")
    # The node's host stalls, so the operator aborts.
    cluster.processes[drain_name].send_signal(signal.SIGSTOP)
    if not is_control:
        rotation.wait_for_steps(rotation.prepare_switch(()))
    cluster.stop_process(drain_name)
    results = [cluster.try_command(rotation.format_step("abort", name)) for name in cluster.voters]
    print_log(results[0])
    statuses = [result[0] for result in results]
    old_manifest = (cluster.directory / "node/manifest.bin").read_bytes()
    switched = [
        name for name in cluster.voters if (cluster.directory / name / "manifest.bin").read_bytes() != old_manifest
    ]
    print_log(cluster.try_command("status --dir operator")[1].splitlines()[:1])
    expected = ([0] * len(statuses), []) if is_control else ([1] * len(statuses), cluster.voters)
    return (statuses, switched) == expected, "status 0 only with the old keys", f"{statuses}, switched: {switched}"


run_scenario(check_abort)
