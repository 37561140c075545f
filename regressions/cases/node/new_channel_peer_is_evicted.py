"""A full pool evicts a peer whose channel is confirmed and usable, if `channel_ready` was its last message.

--control: the peer sends one `ping` after the channel has become usable.
"""

import re

from checks import CheckError
from onchain_harness import open_channels, run_check
from wire_channel import WireChannel

MAX_CONNECTION_COUNT = 64


def check_eviction(cluster, is_control):
    path = cluster.node_directory / "config.toml"
    setting = f"max_connection_count = {MAX_CONNECTION_COUNT}"
    text, match_count = re.subn(r"max_connection_count = \d+", setting, path.read_text())
    assert match_count == 1, "config.toml has no max_connection_count"
    path.write_text(text)
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    if is_control:
        channel.check_connection()
    other_peers = [WireChannel(cluster) for _ in range(MAX_CONNECTION_COUNT)]
    other_peers[-1].check_connection()
    try:
        channel.check_connection()
        actual = "connected"
    except (CheckError, OSError) as error:
        actual = str(error)
    return actual == "connected", "the peer with a usable channel stays connected", actual


run_check(check_eviction)
