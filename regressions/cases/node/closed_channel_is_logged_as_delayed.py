"""A node that starts with an empty disk must not log a delayed force close for a channel that has closed.

In the control the node keeps its disk.
"""

from checks import wait_until
from node_actions import PUSH_MSAT, fund_wallet
from node_harness import poll_until, run_scenario
from wire_setup import get_summary, open_ready_channel

CHANNEL_COUNT = 3
# The node delays the warning by up to FUNDING_LOOK_UP_TIMEOUT, which is 10 s.
WARNING_TIMEOUT_S = 13


def check_log(cluster, is_control):
    fund_wallet(cluster)
    channels = [open_ready_channel(cluster, PUSH_MSAT) for _ in range(CHANNEL_COUNT)]
    for channel in channels:
        cluster.run_command("channel", "close", "--force", channel.channel_id.hex(), "--dir", cluster.node_directory)
        cluster.mine_and_wait(1)
    cluster.mine_and_wait(20)
    path = cluster.directory / "node.log"
    start = len(path.read_text())
    (cluster.restart_node if is_control else cluster.restart_node_without_data)()
    wait_until(lambda: all(get_summary(channel)["phase"] == "closing" for channel in channels), "the closes")

    def list_warnings():
        return [line for line in path.read_text()[start:].splitlines() if "the force close is delayed" in line]

    return f"expected no warning, got {list_warnings()[0]}" if poll_until(list_warnings, WARNING_TIMEOUT_S) else None


run_scenario(check_log)
