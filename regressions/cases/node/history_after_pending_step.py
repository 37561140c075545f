"""The history of a closed channel does not add up to 0 if the node was killed during a settlement's last step.

The peer closes the channel while the node is down. At the start, the block scanner writes `channel_close` from the
state before the pending step, and the channel's task then finishes that step and writes its `invoice` entry.
--control: the step is certified before the kill.
"""

import signal
import time

from checks import wait_until
from node_actions import create_invoice
from node_harness import broadcast_peer_commitment, list_channel_entries, pause_voters, poll_until, run_scenario
from wire_channel import COMMITMENT_SIGNED, REVOKE_AND_ACK, UPDATE_FULFILL
from wire_htlcs import send_part
from wire_setup import open_ready_channel

AMOUNT_MSAT = 50_000_000


def check_history(cluster, is_control):
    channel = open_ready_channel(cluster, 100_000_000)
    send_part(channel, create_invoice(cluster, AMOUNT_MSAT), AMOUNT_MSAT, cluster.get_height() + 200)
    channel.commit_updates()
    channel.expect_message(UPDATE_FULFILL)
    channel.expect_message(COMMITMENT_SIGNED)
    channel.send_revocation()
    time.sleep(2)
    if is_control:
        channel.send_commitment()
        channel.expect_message(REVOKE_AND_ACK)
    with pause_voters(cluster):
        if not is_control:
            channel.send_commitment()
        time.sleep(0.3)
        cluster.stop_last_process(signal.SIGKILL)
    broadcast_peer_commitment(channel)
    cluster.mine_blocks(6)
    cluster.start_node()
    wait_until(lambda: "channel_close" in dict(list_channel_entries(channel)), "the entry channel_close")
    time.sleep(3)
    if poll_until(lambda: sum(amount_msat for _, amount_msat in list_channel_entries(channel)) == 0, 30):
        return None
    return f"expected entries of the closed channel that add up to 0 msat, got {list_channel_entries(channel)}"


run_scenario(check_history)
