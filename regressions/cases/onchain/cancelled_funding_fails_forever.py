"""After `channel close --force` cancels a funding that was never broadcast, every resolver fails on it without end."""

import json
import subprocess
import time
from contextlib import suppress

from checks import CheckError
from onchain_harness import WATCHTOWER_NAMES, run_check, start_funding, wait_until


def check_status(cluster, is_control):
    cluster.start_node()
    for _ in range(2):
        cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    if not is_control:
        errors = dict.fromkeys(("submitpackage", "sendrawtransaction"), {"code": -28, "message": "warming up"})
        cluster.call_ledger("simsetbehavior", {"errors": errors})
    with suppress(CheckError):
        start_funding(cluster, 1_000_000)
    (summary,) = json.loads(cluster.run_command("channel", "list", "--json", "--dir", cluster.node_directory))
    arguments = ["channel", "close", "--force", "--timeout-s", "5", "--dir", str(cluster.node_directory)]
    subprocess.run([cluster.binary, *arguments, summary["channel_id"]], capture_output=True)
    time.sleep(1)
    cluster.call_ledger("simsetbehavior", {})

    for block_count in (1, 1, 1, 2_100):
        cluster.mine_and_wait(block_count)
    for name in WATCHTOWER_NAMES:
        cluster.kill_participant(name)
        cluster.start_participant(name)

    def list_current_counts():
        passes = [watchtower["last_pass"] for watchtower in cluster.get_status()["watchtowers"]]
        is_current = all(last_pass and last_pass["height"] == cluster.get_height() for last_pass in passes)
        return is_current and [last_pass["failing_channel_count"] for last_pass in passes]

    for _ in range(4):
        cluster.mine_and_wait(1)
        wait_until(list_current_counts, "a pass of each watchtower at the tip")
    # A pass also fails while a restarted watchtower searches the blocks for the control's close.
    with suppress(CheckError):
        wait_until(lambda: list_current_counts() == [0] * len(WATCHTOWER_NAMES), "passes without a failure")
    counts = [watchtower["last_pass"]["failing_channel_count"] for watchtower in cluster.get_status()["watchtowers"]]
    first_line = cluster.run_command("status", "--dir", cluster.node_directory).splitlines()[0]
    return not any(counts), "no watchtower fails 2,100 blocks later", f"failing_channel_count {counts}: {first_line}"


run_check(check_status)
