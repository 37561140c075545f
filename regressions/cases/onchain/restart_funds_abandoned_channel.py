"""A standby broadcasts the funding of a channel that was reported `closed` after 2,016 blocks.

--control: no restart.
"""

import shutil
import threading

from checks import require_true, wait_until
from node_harness import run_node_command
from onchain_harness import ClaimingChannel, accept_channel_ignoring_errors, mine_until_confirmed, run_check


def check_funding(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    error = {"code": -26, "message": "mempool min fee not met"}
    cluster.call_ledger("simsetbehavior", {"errors": {"submitpackage": error, "sendrawtransaction": error}})
    channel = ClaimingChannel(cluster)
    channel.check_connection()
    threading.Thread(target=accept_channel_ignoring_errors, args=(channel,), daemon=True).start()
    arguments = ("--peer-id", channel.node_id.hex(), "--amount-sat", 1_000_000)
    status, output = run_node_command(cluster, "channel", "open", *arguments)
    require_true(status == 3, output)
    cluster.mine_and_wait(2020)
    wait_until(lambda: cluster.show_channel(channel)["phase"] == "closed", "the funding timeout")
    cluster.call_ledger("simsetbehavior", {})
    if not is_control:
        cluster.kill_participant("node")
        shutil.rmtree(cluster.node_directory / "data" / "client")
        cluster.start_node()
    (is_confirmed,) = mine_until_confirmed(cluster, [channel.peer.funding_txid[::-1].hex()], 3)
    actual = f"confirmed {is_confirmed}, phase {cluster.show_channel(channel)['phase']}"
    return not is_confirmed, "confirmed False, phase closed", actual


run_check(check_funding)
