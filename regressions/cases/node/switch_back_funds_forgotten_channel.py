"""The node must not fund a channel that a standby has reported to the peer as unknown.

The first host logs the step with the peer's `funding_signed`, which reaches no voter. A standby takes over, and
forgets the channel. Then the first host returns. With --control no standby runs, so the channel is funded.
"""

import os
import shutil
import signal
import struct
from contextlib import suppress

from checks import CheckError
from node_harness import poll_until
from onchain_harness import ClaimingChannel, run_check, wait_until
from peer import PEER
from wire_channel import CHANNEL_REESTABLISH, ERROR, FUNDING_SIGNED
from wire_setup import start_opening


def measure_log(cluster):
    return max(path.stat().st_mtime_ns for path in (cluster.node_directory / "data/client").glob("*.db-wal"))


def is_denied(channel):
    """Tells whether the node answers `channel_reestablish` with `error`.

    `channel list` would not do: it also lacks a channel whose opening step the node has yet to finish.
    """
    channel.socket.close()
    point = channel.peer.parties[PEER].points[0]
    # A node without an update quorum drops the connection.
    with suppress(CheckError, OSError):
        channel.connect_node()
        channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, struct.pack(">QQ", 1, 0), bytes(32), point)
        return int.from_bytes(channel.read_frame()[:2]) == ERROR
    return False


def check_funding(cluster, is_control):
    cluster.start_node()
    voters = [name for name in cluster.initial_pids if name.startswith(("device", "witness"))]
    channel = ClaimingChannel(cluster)
    channel.check_connection()
    with start_opening(channel, 1_000_000) as opening:
        channel.receive_funding(3, {})
        for name in voters:
            os.kill(cluster.initial_pids[name], signal.SIGSTOP)
        logged_at = measure_log(cluster)
        channel.send_message(FUNDING_SIGNED, channel.channel_id, channel.encode_signatures(False))
        wait_until(lambda: measure_log(cluster) > logged_at, "a logged step")
        # The node sends a step only after its sync, so this waits for no particular instant.
        poll_until(opening.done, 1)
        for name in ["node", *voters]:
            cluster.kill_participant(name)
        with suppress(CheckError):
            opening.result()
    for name in voters:
        cluster.start_participant(name)
    if not is_control:
        data_directory, first_directory = cluster.node_directory / "data", cluster.directory / "first-data"
        data_directory.rename(first_directory)
        cluster.start_node()
        wait_until(lambda: is_denied(channel), "a standby that denies the channel")
        cluster.kill_participant("node")
        shutil.rmtree(data_directory)
        first_directory.rename(data_directory)
    cluster.start_node()

    def is_funded():
        return cluster.call_ledger("simgettransaction", channel.peer.funding_txid[::-1].hex()) is not None

    wait_until(lambda: is_funded() or (not is_control and is_denied(channel)), "a funded or denied channel")
    return is_funded() == is_control, f"is_funded={is_control}", f"is_funded={is_funded()}"


run_check(check_funding)
