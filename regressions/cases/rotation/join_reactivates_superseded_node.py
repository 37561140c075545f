"""`rotation join` on the previous host must not make its superseded node process fence the active one.

The first node is paused, the second host takes over, and the cluster rotates. The first node then resumes,
and step 6 of docs/rotation.md runs `rotation join` on its host. With --control it resumes before the rotation.
"""

import signal

from case_result import print_log
from checks import require_true
from deployment import retry_until
from rotation_harness import Rotation, run_scenario
from sim_peers import Peers

FENCED_MESSAGE = "a later process with the node's key has taken over"


def check_takeover(cluster, is_control):
    cluster.set_up()
    cluster.run_command("setup backup --dir node --output node.backup")
    cluster.run_command("setup restore --dir node2 --backup node.backup")
    cluster.assign_node_ports("node2")
    cluster.start_all()
    peers = Peers(cluster, 2)
    peers.open_channels([0, 1])

    cluster.processes["node"].send_signal(signal.SIGSTOP)
    cluster.start_participant("node2")
    require_true(cluster.wait_until_ready(), "node2 did not take over")
    if is_control:
        cluster.processes["node"].send_signal(signal.SIGCONT)
        require_true(retry_until(lambda: FENCED_MESSAGE in cluster.read_log("node")), "node did not log its fencing")
    rotation = Rotation(cluster).run_all_steps()
    require_true(cluster.wait_until_ready(), "node2 did not resume after the rotation")

    cluster.processes["node"].send_signal(signal.SIGCONT)
    print_log(
        "node knows that it is fenced:", bool(retry_until(lambda: FENCED_MESSAGE in cluster.read_log("node"), 10))
    )
    require_true(FENCED_MESSAGE not in cluster.read_log("node2"), "node2 was fenced before `rotation join`")
    cluster.run_command(rotation.format_step("join", "node"))
    is_fenced = retry_until(lambda: FENCED_MESSAGE in cluster.read_log("node2"), 15)
    status, _, error = cluster.try_command("channel list --dir node2")
    print_log("status on node2:", cluster.run_command("status --dir node2").splitlines()[0])
    actual = f"node2 is {'fenced' if is_fenced else 'active'}, and `channel list` exits with {status} {error.strip()}"
    return not is_fenced and status == 0, "node2 stays active, because no process was started after it", actual


run_scenario(check_takeover)
