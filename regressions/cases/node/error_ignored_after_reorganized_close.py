"""After a reorganization removes a mutual close, the node ignores every `error` of a peer that has sent one before.

The close cannot confirm, the peer has forgotten the channel, and no commitment is broadcast.
--control: the peer sends no `error` before the reorganization.
"""

import time
from contextlib import suppress

from checks import TIMEOUT_S, CheckError
from node_actions import get_funding_spend, start_command
from onchain_harness import open_channels, run_check, wait_until
from wire_channel import CHANNEL_REESTABLISH, ERROR, SHUTDOWN, prefix_u16_length


def answer_reestablish_with_error(channel):
    """Reconnects as a peer that has forgotten the channel after its mutual close."""
    channel.socket.close()
    channel.connect_node()
    channel.expect_message(CHANNEL_REESTABLISH)
    channel.send_message(ERROR, channel.channel_id, prefix_u16_length(b"unknown channel"))


def check_close(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    (channel,) = open_channels(cluster, [400_000_000])
    with start_command(cluster, "channel", "close", channel.channel_id.hex()) as process:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        txid = channel.accept_close()[::-1].hex()
        process.wait(TIMEOUT_S)
    if not is_control:
        answer_reestablish_with_error(channel)
        channel.check_connection()
    cluster.mine_and_wait(1)
    wait_until(lambda: cluster.show_channel(channel)["resolution"], "the node's view of the close")
    # The node checks a deferred `error` once per FAILURE_CHECK_INTERVAL, and no event reports that check.
    time.sleep(12)
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    # The mempool's minimum rises from 1 to 10 sat/vB.
    cluster.call_ledger("simsetminfeerate", 2_500)
    cluster.call_ledger("simevict", txid)
    cluster.mine_and_wait(2)
    with suppress(CheckError):
        wait_until(lambda: not cluster.show_channel(channel)["close_reason"], "the resumed negotiation", 20)
        answer_reestablish_with_error(channel)
    with suppress(CheckError):
        wait_until(lambda: cluster.mine_and_wait(1) or get_funding_spend(channel), "a force close", 30)
    cluster.mine_and_wait(6)
    summary = cluster.show_channel(channel)
    return (
        channel.is_funding_spent(),
        "a force close after the peer's error",
        f"is_funding_spent={channel.is_funding_spent()}, phase {summary['phase']}, reason {summary['close_reason']}",
    )


run_check(check_close)
