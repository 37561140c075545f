"""Directly after a start with an empty disk, `channel list` shows a closed channel as `ready` or `closing`.

The node's bitcoind takes 0.1 s for each block. --control: the script first waits for the phase `closed`.
"""

import json
import shutil
import time

from checks import wait_until
from ledger_faults import FaultyLedger
from onchain_harness import open_channels, run_check


def check_list(cluster, is_control):
    def list_phases():
        output = cluster.run_command("channel", "list", "--json", "--dir", cluster.node_directory)
        return [row["phase"] for row in json.loads(output)]

    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    (channel,) = open_channels(cluster, [0])
    channel.mine_commitment()
    cluster.mine_and_wait(4)
    wait_until(lambda: list_phases() == ["closed"], "the close")
    cluster.kill_participant("node")
    shutil.rmtree(cluster.node_directory / "data")
    ledger.intercept_call = lambda call, _: time.sleep(0.1 if call["method"] == "getblock" else 0)
    cluster.spawn_node()
    if is_control:
        wait_until(lambda: list_phases() == ["closed"], "the close")
    phases = list_phases()
    return phases == ["closed"], ["closed"], phases


run_check(check_list)
