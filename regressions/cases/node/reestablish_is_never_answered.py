"""A `channel_reestablish` that arrives while a mutual close is below confirmation_depth must get `error` at that depth.

--control: it arrives at depth.
"""

from checks import TIMEOUT_S, CheckError
from node_actions import start_command
from onchain_harness import open_channels, run_check, wait_until
from wire_channel import CHANNEL_REESTABLISH, ERROR, SHUTDOWN

REPLY_TIMEOUT_S = 30


def check_reply(cluster, is_control):
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    with start_command(cluster, "channel", "close", channel.channel_id.hex()) as process:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        channel.accept_close()
        process.wait(TIMEOUT_S)
    cluster.mine_and_wait(1)
    wait_until(lambda: cluster.show_channel(channel)["close_reason"], "the node's view of the close")
    if is_control:
        cluster.mine_and_wait(20)
    channel.socket.close()
    channel.connect_node()
    channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, (1).to_bytes(8), bytes(40), channel.node_id)
    cluster.mine_and_wait(20)
    channel.socket.settimeout(REPLY_TIMEOUT_S)
    try:
        channel.expect_message(ERROR)
    except CheckError as error:
        return False, "`error`", error
    return True, "`error`", "`error`"


run_check(check_reply)
