"""A reorganized mutual close is below the mempool's minimum. `channel close` exits with 1, and nothing replaces it.

--control: the same eviction, but the close has never confirmed.
"""

import struct
from contextlib import suppress

from checks import TIMEOUT_S, CheckError
from node_actions import get_funding_spend, start_command
from onchain_harness import PEER, open_channels, run_check, wait_until
from wire_channel import CHANNEL_REESTABLISH, SHUTDOWN


def reconnect_peer(channel):
    """Sends `channel_reestablish` without waiting for the node's, as BOLT 2 requires."""
    channel.socket.close()
    channel.connect_node()
    channel.peer.renew_nonce()
    point, numbers = channel.peer.parties[PEER].points[-1], struct.pack(">QQ", 1, 0)
    channel.send_message(CHANNEL_REESTABLISH, channel.channel_id, numbers, bytes(32), point, channel.encode_nonces())


def check_close(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    (channel,) = open_channels(cluster, [400_000_000])
    arguments = ("channel", "close", channel.channel_id.hex())
    with start_command(cluster, *arguments) as process:
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        txid = channel.accept_close()[::-1].hex()
        process.wait(TIMEOUT_S)
    if not is_control:
        cluster.mine_and_wait(1)
        wait_until(lambda: cluster.show_channel(channel)["resolution"], "the node's view of the close")
        cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    # The mempool's minimum rises from 1 to 10 sat/vB.
    cluster.call_ledger("simsetminfeerate", 2_500)
    cluster.call_ledger("simevict", txid)
    cluster.mine_and_wait(2)
    with suppress(CheckError):
        wait_until(lambda: not cluster.show_channel(channel)["close_reason"], "the resumed negotiation")
    peer_error = None
    with start_command(cluster, *arguments) as process:
        try:
            reconnect_peer(channel)
            channel.expect_message(SHUTDOWN)
            channel.send_shutdown()
            channel.accept_close()
        except CheckError as error:
            peer_error = str(error)
        output = " ".join(process.communicate(timeout=TIMEOUT_S)[0].split())
    with suppress(CheckError):
        wait_until(lambda: get_funding_spend(channel), "a spend of the funding output", 30)
    cluster.mine_and_wait(6)
    spend = get_funding_spend(channel)
    closing_type = spend and (cluster.show_channel(channel)["resolution"] or {}).get("closing_type")
    return (
        closing_type == "mutual",
        "a mutual close with a higher fee confirms",
        f"exit status {process.returncode} ({output}), peer: {peer_error}, spend {closing_type}",
    )


run_check(check_close)
