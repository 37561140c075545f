"""A closing_sig that arrives directly before the end of the stream must complete the mutual close.

--control: the peer stays connected.
"""

import socket

from node_actions import PUSH_MSAT, start_command
from node_harness import poll_until, run_scenario
from wire_channel import SHUTDOWN
from wire_setup import open_ready_channel


def check_last_signature(cluster, is_control):
    channel = open_ready_channel(cluster, PUSH_MSAT)
    with start_command(cluster, "channel", "close", channel.channel_id.hex()):
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        # TCP_CORK puts the message and the FIN into one segment.
        channel.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, not is_control)
        txid = channel.accept_close()[::-1].hex()
        if not is_control:
            channel.socket.shutdown(socket.SHUT_WR)
        if not poll_until(lambda: txid in cluster.call_ledger("getrawmempool"), 15):
            return f"expected the closing transaction {txid} in the mempool, got none"
    return None


run_scenario(check_last_signature)
