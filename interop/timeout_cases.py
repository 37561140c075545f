"""Peers that do not send a message that they owe."""

import select
import time
from concurrent.futures import ThreadPoolExecutor, wait

from checks import CheckError
from cluster import Cluster
from node_actions import PUSH_MSAT, start_command
from registry import register_node_case
from wire_channel import (
    CLOSING_COMPLETE,
    COMMITMENT_SIGNED,
    PING,
    SHUTDOWN,
    WireChannel,
)
from wire_htlcs import request_forward
from wire_setup import (
    open_ready_channel,
    require_open,
)

# No BOLT sets a reply timeout. eclair's default is 20 s, and this bound admits a much longer one.
REPLY_TIMEOUT_S = 150


def expect_disconnection(channel: WireChannel, missing_message: str) -> None:
    """Answers only pings, and requires that the node disconnects within REPLY_TIMEOUT_S and keeps the channel."""
    deadline_s = time.monotonic() + REPLY_TIMEOUT_S
    while select.select([channel.socket], [], [], max(0, deadline_s - time.monotonic()))[0]:
        try:
            frame = channel.read_frame()
            # The node can disconnect between its ping and the pong.
            if int.from_bytes(frame[:2]) == PING:
                channel.apply_message(PING, frame[2:])
        except (CheckError, ConnectionError):
            return require_open(channel)
    raise CheckError(
        f"expected a disconnection, got an open connection after {REPLY_TIMEOUT_S} s without {missing_message}"
    )


@register_node_case
def disconnect_peer_without_revocation(cluster: Cluster) -> None:
    """https://github.com/ACINQ/eclair/pull/761

    The peer answers pings, but not commitment_signed. Only a reconnection resumes it before the HTLC expires.
    """
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    outgoing.expect_message(COMMITMENT_SIGNED)
    expect_disconnection(outgoing, "revoke_and_ack")


@register_node_case
def disconnect_peers_without_other_replies(cluster: Cluster) -> None:
    """Each peer withholds another message. One that owes nothing stays connected."""
    incoming, outgoing, unsigned, reconnected, closee, closer = (
        open_ready_channel(cluster, PUSH_MSAT) for _ in range(6)
    )
    request_forward(incoming, outgoing, 5_000_000, cluster.get_height() + 200)
    outgoing.expect_message(COMMITMENT_SIGNED)
    outgoing.send_revocation()
    unsigned.send_update(cluster.build_peer_update())
    reconnected.socket.close()
    reconnected.connect_node()
    closer.send_shutdown()
    closer.expect_message(CLOSING_COMPLETE)
    missing_messages = {
        outgoing: "commitment_signed for the node's update",
        unsigned: "commitment_signed for the peer's update",
        reconnected: "channel_reestablish",
        closee: "shutdown",
        closer: "closing_sig",
    }
    with start_command(cluster, "channel", "close", closee.channel_id.hex()), ThreadPoolExecutor(5) as executor:
        closee.expect_message(SHUTDOWN)
        futures = [executor.submit(expect_disconnection, *item) for item in missing_messages.items()]
        # A silent peer would also be disconnected, for its unanswered ping.
        while wait(futures, timeout=1).not_done:
            incoming.check_connection()
        for future in futures:
            future.result()
    incoming.check_connection()
