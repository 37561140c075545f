"""A reorganization returns a mutual close to the mempool, which bitcoind does not announce.

The node is dead, so a watchtower must. With --control blocks take a transaction from its first submission on.
"""

from concurrent.futures import ThreadPoolExecutor

from ledger_faults import FaultyLedger
from node_actions import get_funding_spend
from node_harness import poll_until
from onchain_harness import open_channels, run_check, wait_for_watchtower_passes
from relay_harness import LossyRelay
from wire_channel import SHUTDOWN


def check_close(cluster, is_control):
    relay = LossyRelay(cluster, is_control)
    FaultyLedger(cluster, "watchtower").intercept_call = relay.count_submission
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    arguments = ("channel", "close", "--dir", cluster.node_directory, channel.channel_id.hex())
    with ThreadPoolExecutor() as executor:
        closing = executor.submit(cluster.run_command, *arguments)
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        txid = channel.accept_close()[::-1].hex()
        closing.result()
    cluster.mine_and_wait(1)
    cluster.kill_participant("node")
    wait_for_watchtower_passes(cluster)
    relay.submission_counts[cluster.call_ledger("getrawtransaction", txid)] = 1
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))

    def mine_block():
        relay.mine_relayed()
        return get_funding_spend(channel).get("height")

    is_confirmed = bool(poll_until(mine_block, 15))
    return is_confirmed, "a confirmed close", f"{is_confirmed=}"


run_check(check_close)
