"""If the history begins during a force close, its sweeps are `deposit` entries and an HTLC transaction's fee is a
`withdrawal`.

The history begins at a failover, or with --upgrade at the upgrade from LNQUORUM_OLD_BIN. With --control the close
comes afterward.
"""

import signal
import sys
import time

from checks import require_true
from deployment import Deployment, retry_until
from operator_harness import read_history, restart_cluster, select_old_release
from rotation_harness import run_scenario
from sim_peers import Peers

IS_UPGRADE = "--upgrade" in sys.argv


def check_history(cluster, is_control):
    (select_old_release if IS_UPGRADE else Deployment.set_up)(cluster, slot_pool_size=4)
    cluster.run_command("setup backup --dir node --output node.backup")
    cluster.start_all()
    time.sleep(3)
    peers = Peers(cluster, 2, "--no-close-on-error" + " --anchors" * IS_UPGRADE)
    channels = peers.open_channels([0, 1])
    peers.hold_forward(*channels, 70_000, cluster.get_height() + 40)

    def close_channel():
        cluster.run_command(f"channel close --force --dir {cluster.node_name} {channels[1].hex()}")
        cluster.generate_blocks(4, 1)

    def begin_history():
        if IS_UPGRADE:
            restart_cluster(cluster)
        else:
            cluster.stop_process("node", signal.SIGTERM)
            cluster.run_command("setup restore --dir standby --backup node.backup")
            cluster.start_participant("standby")
            require_true(cluster.wait_until_ready(), "the standby did not start")
        time.sleep(3)

    for run_step in [begin_history, close_channel] if is_control else [close_channel, begin_history]:
        run_step()
    cluster.generate_blocks(215, 1, 0.08)

    def has_recorded_sweeps():
        cluster.generate_blocks(1)
        entries = read_history(cluster)
        return sum(entry["amount_msat"] for entry in entries if entry["account"] == "wallet") > 20_490_000_000

    require_true(retry_until(has_recorded_sweeps, 180), "the history lacks the channel's sweeps")
    entries = [
        (entry["kind"], entry["account"], entry["amount_msat"], entry["fee_msat"])
        for entry in read_history(cluster)
        if entry["kind"] in ("deposit", "withdrawal")
    ]
    return not entries, "no `deposit` or `withdrawal`, because nobody deposited or withdrew", entries


run_scenario(check_history)
