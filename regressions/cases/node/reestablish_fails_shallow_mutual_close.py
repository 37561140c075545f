"""The node must not answer `channel_reestablish` with `error` while a reorganization can remove its mutual close.

The peer would broadcast its commitment, which can then replace that close. In the control the close is at depth,
and the peer gets `error`.
"""

from checks import TIMEOUT_S, CheckError
from node_actions import start_command
from onchain_harness import open_channels, run_check, wait_until
from wire_channel import CHANNEL_REESTABLISH, ERROR, SHUTDOWN

REPLY_TIMEOUT_S = 3


def has_error_reply(channel):
    channel.socket.close()
    channel.connect_node()
    channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, (1).to_bytes(8), bytes(40), channel.node_id)
    channel.socket.settimeout(REPLY_TIMEOUT_S)
    try:
        channel.expect_message(ERROR)
    except CheckError as error:
        if "no message of type" not in str(error):
            raise
        return False
    return True


def has_error_before_disconnection(cluster, channel):
    """Removes the close by a reorganization, and reads until the node disconnects to resume the negotiation."""
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    channel.socket.settimeout(TIMEOUT_S)
    try:
        channel.expect_message(ERROR)
    except ConnectionResetError:
        return False
    except CheckError as error:
        if "closed the connection" not in str(error):
            raise
        return False
    return True


def check_reply(cluster, is_control):
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    with start_command(cluster, "channel", "close", channel.channel_id.hex()) as process:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        channel.accept_close()
        process.wait(TIMEOUT_S)
    cluster.mine_and_wait(6 if is_control else 1)
    cluster.restart_node()
    wait_until(lambda: cluster.show_channel(channel)["close_reason"], "the node's view of the close")
    if is_control:
        wait_until(lambda: has_error_reply(channel), "`error` for a close at depth")
    has_error = has_error_reply(channel) or has_error_before_disconnection(cluster, channel)
    return has_error == is_control, f"has_error={is_control}", f"{has_error=}"


run_check(check_reply)
