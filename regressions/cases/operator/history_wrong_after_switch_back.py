"""After a failover and a switch back, a channel's history no longer adds up to its balance, even once it is closed.

With --control no forward is made while the standby runs.
"""

import signal
import time

from checks import require_true
from deployment import retry_until
from operator_harness import list_channels, read_history, sum_history
from rotation_harness import run_scenario
from sim_peers import Peers


def check_history(cluster, is_control):
    cluster.set_up(slot_pool_size=4)
    cluster.run_command("setup backup --dir node --output node.backup")
    cluster.run_command("setup restore --dir standby --backup node.backup")
    cluster.start_all()
    peers = Peers(cluster, 2)
    channels = peers.open_channels([0, 1])
    for next_name, has_forward in [("standby", True), ("node", not is_control)]:
        require_true(not has_forward or peers.wait_for_forward(*channels) == "fulfilled", "no forward")
        time.sleep(3)
        cluster.stop_process(cluster.node_name, signal.SIGTERM)
        cluster.start_participant(next_name)
        require_true(cluster.wait_until_ready(), f"{next_name} did not start")
    require_true(peers.wait_for_forward(*channels) == "fulfilled", "no forward after the switch back")
    cluster.run_command(f"channel close --dir node {channels[1].hex()}")

    def has_recorded_close():
        cluster.generate_blocks(1)
        return any(entry["kind"] == "channel_close" for entry in read_history(cluster))

    cluster.generate_blocks(6, 1)
    require_true(retry_until(has_recorded_close, 60), "the history lacks the close")

    def compare_totals():
        totals = sum_history(read_history(cluster))
        expected = [list_channels(cluster)[channels[0].hex()]["local_balance_msat"], 0]
        actual = [totals[channel.hex()] for channel in channels]
        return actual == expected, f"the open and the closed channel's entries add up to {expected} msat", actual

    retry_until(lambda: compare_totals()[0], 30)
    return compare_totals()


run_scenario(check_history)
