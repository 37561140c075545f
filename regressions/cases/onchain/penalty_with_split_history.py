"""A recovery must punish a revoked commitment's HTLC if its K devices have the history only together.

device0 and device1 miss the HTLC's addition. They return, and device2 misses its removal. Before the gap is copied,
all hosts lose power, and only these three restart.
With --control the gap is copied before the power loss.
"""

import signal
import time

from deployment import VOTERS, retry_until, run_check
from sim_peers import Peers

SAVE_COMMITMENT, SAVED_CHOICE = bytes([6, 3]), 4


def wait_until_idle(peers, channel, htlc_count):
    """Waits until the peer has `htlc_count` HTLCs and no update in flight. A command would outlast the gap."""

    def is_idle():
        snapshot = peers.get_snapshot(channel)
        return snapshot["is_idle"] and snapshot["htlc_count"] == htlc_count

    assert retry_until(is_idle, 30, 0.01)


def check_penalty(cluster, is_control):
    cluster.start_funded()
    peers = Peers(cluster, 2, "--no-close-on-error")
    incoming, outgoing = peers.open_channels([(0, 1_000_000, 400_000), (1, 1_000_000, 400_000)])
    assert peers.run_forward(incoming, outgoing, 20_000) == "fulfilled"
    cluster.stop_processes(["watchtower", "device0", "device1"], signal.SIGKILL)
    time.sleep(1)
    payment_id = peers.hold_forward(incoming, outgoing, 300_000, cluster.get_height() + 100)
    for _ in range(3):
        assert peers.run_forward(incoming, outgoing, 5_000) == "fulfilled"
    wait_until_idle(peers, incoming, 1)
    peers.send_action(incoming, SAVE_COMMITMENT)
    cluster.start_participants(["device0", "device1"])
    assert retry_until(lambda: cluster.get_status("operator")["update_margin"] >= 2, 30, 0.01)
    time.sleep(4 if is_control else 0.15)
    cluster.stop_processes(["device2"], signal.SIGKILL)
    peers.resolve_htlc(outgoing, payment_id)
    assert peers.wait_for_outcome(payment_id) == "fulfilled"
    wait_until_idle(peers, incoming, 0)
    cluster.stop_processes(["node"] + VOTERS, signal.SIGKILL)

    cluster.start_participants(VOTERS[:3])
    peers.broadcast_commitment(incoming, SAVED_CHOICE)
    assert retry_until(lambda: cluster.call_ledger("getmempoolinfo")["size"])
    cluster.generate_blocks(1)
    cluster.freeze_devices([0, 1, 2])
    cluster.run_logged("status --dir operator")
    initial_sat = cluster.get_balance(cluster.wallet_address)
    cluster.spawn_process("wait", "recover wait --slot-count 0 --dir rescue")

    def is_punished():
        if cluster.call_ledger("getmempoolinfo")["size"]:
            cluster.generate_blocks(1)
        return cluster.get_balance(cluster.wallet_address) - initial_sat > 990_000

    def count_missing_secrets():
        return sum(voter["history"]["missing_count"] for voter in cluster.get_status("operator")["voters"][:3])

    retry_until(is_punished, 60)
    is_copied = bool(retry_until(lambda: count_missing_secrets() == 0))
    cluster.run_logged("status --dir operator")
    print("the peer's transactions:", peers.transactions, peers.errors)
    claimed_sat = cluster.get_balance(cluster.wallet_address) - initial_sat
    expected = "penalties of about 1000000 sat, and no gap left"
    return claimed_sat > 990_000 and is_copied, expected, f"{claimed_sat} sat, gaps copied {is_copied}"


run_check(check_penalty, watchtowers=["watchtower"])
