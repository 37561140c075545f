"""The action that `rotation switch` names after an interruption of step 5 must bring the cluster back."""

import time

from rotation_harness import Peers, Rotation, print_log, require_true, run_scenario, seal_all_but_last, wait_until

EXPECTED_FAILURE = r"drain-node exited with 1 .*is not ready"


def check_remedy(cluster, is_control):
    cluster.set_up()
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels(range(2))
    rotation = Rotation(cluster)
    rotation.generate_keys()
    if is_control:
        # The same error of `switch`, but no voter is sealed.
        drain_name = rotation.start_step("drain", "node")
        require_true(wait_until((rotation.get_exchange_directory("relay") / "node.drain").exists), "no node.drain")
        cluster.stop_process(drain_name)
    else:
        seal_all_but_last(rotation)
    time.sleep(6)

    status, _, error = cluster.run_command(rotation.format_step("switch", cluster.voters[-1]), 15)
    print_log("the repeated switch:", status, error.strip())
    if "abort" in error:
        names = [rotation.start_step("abort", name) for name in cluster.voters]
    else:
        if status == 1:
            # The first row of the table in docs/rotation.md#interruptions.
            for path in (cluster.root / rotation.name).glob("*/node.drain"):
                path.unlink()
        names = [*rotation.prepare_switch(), rotation.start_step("drain", "node", "--timeout-s 30")]
    status, last_line = cluster.wait_for_exit(names[-1], 70), cluster.read_last_line(names[-1])
    if status == 1 and "abort" in last_line:
        for name in names:
            cluster.stop_process(name)
        rotation.wait_for_steps([rotation.start_step("abort", name) for name in cluster.voters])
    outcome = peers.wait_for_forward(*channels, timeout_s=30)
    actual = f"{names[-1]} exited with {status} ({last_line}), forward: {outcome}"
    return outcome == "fulfilled", "the node forwards after the action that the errors name", actual


run_scenario(check_remedy)
