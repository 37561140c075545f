"""A clean stop leaves the last second's entries out of `data/payments`, so a node that moves with it loses them.

The node is stopped with SIGTERM right after it settles an invoice. Only `data/payments` and its watermark move.
--control: the node is stopped 3 s after the settlement.
"""

import shutil
import time

from checks import require_true
from node_actions import create_invoice
from node_harness import list_channel_entries, poll_until, run_scenario
from wire_channel import UPDATE_FULFILL
from wire_htlcs import send_part
from wire_setup import get_summary, open_ready_channel

AMOUNT_MSAT = 50_000_000


def check_moved_history(cluster, is_control):
    channel, payment_hash = open_ready_channel(cluster), create_invoice(cluster, AMOUNT_MSAT)
    time.sleep(2)
    send_part(channel, payment_hash, AMOUNT_MSAT, cluster.get_height() + 200)
    channel.commit_updates()
    channel.receive_update(UPDATE_FULFILL)
    time.sleep(3 if is_control else 0)
    process = cluster.get_last_process()
    cluster.stop_last_process()
    require_true(process.returncode == 0, f"the node's exit status is {process.returncode}")
    old_directory = (cluster.node_directory / "data").rename(cluster.directory / "old_data")
    (cluster.node_directory / "data").mkdir(mode=0o700)
    for path in old_directory.glob("payments*"):
        shutil.move(path, cluster.node_directory / "data")
    cluster.start_node()
    balance_msat = get_summary(channel)["local_balance_msat"]
    if poll_until(lambda: list_channel_entries(channel) == [("channel_open", 0), ("invoice", balance_msat)], 30):
        return None
    return f"expected one invoice entry of local_balance_msat {balance_msat}, got {list_channel_entries(channel)}"


run_scenario(check_moved_history)
