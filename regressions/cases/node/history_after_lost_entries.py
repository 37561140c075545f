"""A channel's history adds up to its balance although it lacks a settlement, as after a failover and a switch back.

The node starts with a copy of `data` from before a forward. --control: it keeps its current `data`.
"""

import shutil

from checks import wait_until
from node_actions import PUSH_MSAT, fund_wallet
from node_harness import list_channel_entries, poll_until, run_scenario
from wire_channel import CHANNEL_READY, UPDATE_ADD
from wire_htlcs import expect_removal, process_until_idle, request_forward, send_fulfillment
from wire_setup import get_summary, open_ready_channel

AMOUNT_MSAT = 50_000_000


def check_corrected_history(cluster, is_control):
    fund_wallet(cluster)
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    data_directory, old_directory = cluster.node_directory / "data", cluster.directory / "old_data"
    cluster.stop_last_process()
    shutil.copytree(data_directory, old_directory)
    cluster.start_node()
    for channel in (incoming, outgoing):
        channel.reestablish_channel()
        channel.expect_message(CHANNEL_READY)
    wait_until(lambda: get_summary(outgoing)["is_usable"], "a usable outgoing channel")
    request_forward(incoming, outgoing, AMOUNT_MSAT, cluster.get_height() + 100)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    send_fulfillment(outgoing, 0)
    outgoing.send_commitment()
    process_until_idle(outgoing)
    expect_removal(incoming, 0, "fulfill")
    process_until_idle(incoming)
    cluster.stop_last_process()
    if not is_control:
        shutil.rmtree(data_directory)
        old_directory.rename(data_directory)
    kinds = ("forward_in", "forward_out") if is_control else ("correction", "correction")
    expected = [
        [("channel_open", 0), (kinds[0], AMOUNT_MSAT)],
        [("channel_open", PUSH_MSAT), (kinds[1], -AMOUNT_MSAT)],
    ]

    def list_entries():
        return [list_channel_entries(channel) for channel in (incoming, outgoing)]

    for start_node in (cluster.start_node, cluster.restart_node):
        start_node()
        if not poll_until(lambda: list_entries() == expected, 30):
            return f"expected the entries {expected}, got {list_entries()}"
    return None


run_scenario(check_corrected_history)
