"""While the node's bitcoind is down, `channel close --force` reaches no voter, so no watchtower finishes it.

The control has the same outage, but requests the close in its first 60 s.
"""

import subprocess
import time

from checks import wait_until
from ledger_faults import FaultyLedger
from node_actions import fund_wallet
from onchain_harness import open_channels, run_check


def check_close(cluster, is_control):
    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    fund_wallet(cluster)
    (channel,) = open_channels(cluster, [500_000_000])
    ledger.is_warming_up = True
    if not is_control:
        wait_until(lambda: cluster.call_node("get_info")["height"] is None, "a stale view", 120)
    arguments = ["channel", "close", "--force", "--timeout-s", "10", "--dir", str(cluster.node_directory)]
    closing = subprocess.run([cluster.binary, *arguments, channel.channel_id.hex()], capture_output=True, text=True)
    for _ in range(15):
        if channel.is_funding_spent():
            break
        time.sleep(2)
        cluster.call_ledger("simmine", 1)
    status, output = cluster.get_status(), " ".join((closing.stdout + closing.stderr).split())
    return (
        channel.is_funding_spent(),
        "a watchtower closes the channel",
        f"funding output spent {channel.is_funding_spent()}; can_close {status['can_close']}; "
        f"exit status {closing.returncode}: {output}",
    )


run_check(check_close)
