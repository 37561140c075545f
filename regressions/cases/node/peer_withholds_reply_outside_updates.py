"""A peer that answers pings but withholds channel_ready, shutdown or closing_sig must be disconnected.

Three peers wait at once, one for each message.
--control: each peer sends its message, and must stay connected.
"""

import select
import time
from contextlib import ExitStack

from node_actions import PUSH_MSAT, start_command
from node_harness import run_scenario
from wire_channel import CLOSING_COMPLETE, PING, SHUTDOWN, WARNING, WireChannel
from wire_setup import open_ready_channel

OBSERVATION_S = 100
READY_DEPTH = 144


def collect_warnings(channels):
    """Answers pings until each channel has a warning or OBSERVATION_S pass, and returns the warnings by name."""
    warnings, deadline_s = {}, time.monotonic() + OBSERVATION_S
    while len(warnings) < len(channels) and time.monotonic() < deadline_s:
        names = {channel.socket: name for name, channel in channels.items() if name not in warnings}
        for name in map(names.get, select.select(list(names), [], [], 1)[0]):
            message_type, body = channels[name].receive_message(WARNING)
            if message_type == PING:
                channels[name].apply_message(PING, body)
            elif message_type == WARNING:
                warnings[name] = body[34:].decode()
    return warnings


def check_reply_timeouts(cluster, is_control):
    channels = {name: open_ready_channel(cluster, PUSH_MSAT) for name in ("shutdown", "closing_sig")}
    opening = channels["channel_ready"] = WireChannel(cluster)
    opening.request_channel()
    opening.fund_channel()
    opening.receive_ready()
    cluster.mine_and_wait(READY_DEPTH)
    with ExitStack() as commands:
        for name in ("shutdown", "closing_sig"):
            commands.enter_context(start_command(cluster, "channel", "close", channels[name].channel_id.hex()))
            channels[name].expect_message(SHUTDOWN)
        channels["closing_sig"].send_shutdown()
        if is_control:
            opening.send_ready()
            channels["closing_sig"].accept_close()
            channels["shutdown"].send_shutdown()
            channels["shutdown"].accept_close()
        else:
            channels["closing_sig"].expect_message(CLOSING_COMPLETE)
        warnings = collect_warnings(channels)
    if is_control:
        return f"expected no warning, got {warnings}" if warnings else None
    if missing := [name for name in channels if f"expected {name} " not in warnings.get(name, "")]:
        return f"expected a warning about each of {missing} within {OBSERVATION_S} s, got {warnings}"
    return None


run_scenario(check_reply_timeouts)
