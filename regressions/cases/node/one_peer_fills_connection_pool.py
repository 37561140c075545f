"""One peer with one confirmed channel fills the peer pool with connections that cannot be evicted.

Another peer with a confirmed channel then cannot reconnect.
--control: the same connections use a key without a channel.
`max_connection_count` is 64, to keep the case small.
"""

import re
import socket
import threading
import time

from checks import CheckError
from onchain_harness import open_channels, run_check
from taproot import generate_scalar
from wire_channel import wire

MAX_CONNECTION_COUNT, ATTEMPT_COUNT = 64, 25


def fill_pool(cluster, node_key, is_full, is_stopped):
    """Completes BOLT 8 handshakes with `node_key`, and never sends `init`."""
    host, port = cluster.config["node"]["peer_listen"].split(":")
    keys = wire.PublicKey(cluster.node_id), wire.PrivateKey(node_key.to_bytes(32))
    connections = []
    while not is_stopped.is_set():
        connection = socket.create_connection((host, int(port)), 10)
        try:
            transport = wire.LightningConnection(connection, *keys, is_initiator=True)
            transport.shake()
            transport.read_message()
            connections.append(connection)
        except (OSError, ValueError):
            connection.close()
        if len(connections) >= MAX_CONNECTION_COUNT:
            is_full.set()
        if len(connections) > 2 * MAX_CONNECTION_COUNT:
            connections.pop(0).close()


def check_reconnection(cluster, is_control):
    path = cluster.node_directory / "config.toml"
    setting = f"max_connection_count = {MAX_CONNECTION_COUNT}"
    text, match_count = re.subn(r"max_connection_count = \d+", setting, path.read_text())
    assert match_count == 1, "config.toml has no max_connection_count"
    path.write_text(text)
    cluster.start_node()
    flooding, honest = open_channels(cluster, [0, 0])
    flooding.socket.close()
    honest.socket.close()
    is_full, is_stopped = threading.Event(), threading.Event()
    node_key = generate_scalar() if is_control else flooding.node_key
    thread = threading.Thread(target=fill_pool, args=(cluster, node_key, is_full, is_stopped), daemon=True)
    thread.start()
    assert is_full.wait(60), f"fewer than {MAX_CONNECTION_COUNT} handshakes completed"
    success_count = 0
    for _ in range(ATTEMPT_COUNT):
        try:
            honest.connect_node()
            honest.check_connection()
            success_count += 1
        except (CheckError, OSError, ValueError):
            pass
        honest.socket.close()
        time.sleep(1)
    is_stopped.set()
    thread.join()
    return (
        success_count == ATTEMPT_COUNT,
        "a peer with a confirmed channel connects",
        f"{success_count} of {ATTEMPT_COUNT} connections succeeded",
    )


run_check(check_reconnection)
