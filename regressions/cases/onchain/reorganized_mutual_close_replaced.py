"""A reorganization of one block returns a mutual close to the mempool, and our commitment then replaces it."""

import time
from concurrent.futures import ThreadPoolExecutor

from node_actions import get_funding_spend
from onchain_harness import open_channels, run_check, wait_until
from wire_channel import SHUTDOWN


def check_close(cluster, is_control):
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 20})
    cluster.start_node()
    (channel,) = open_channels(cluster, [400_000_000])
    with ThreadPoolExecutor() as executor:
        arguments = ("channel", "close", "--dir", cluster.node_directory, channel.channel_id.hex())
        closing = executor.submit(cluster.run_command, *arguments)
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        txid = channel.accept_close()[::-1].hex()
        closing.result()
    # Blocks still take everything that pays 1 sat/vB.
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 21})
    cluster.mine_and_wait(1)
    wait_until(lambda: cluster.show_channel(channel)["resolution"], "the node's view of the close")
    if not is_control:
        cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    for _ in range(2):
        cluster.call_ledger("simminetransactions", [])
    cluster.wait_for_voters()
    time.sleep(3)
    cluster.mine_and_wait(6)
    wait_until(lambda: cluster.show_channel(channel)["resolution"], "the node's view of the confirmed close")
    balance = cluster.run_command("wallet", "balance", "--dir", cluster.node_directory)
    return (
        get_funding_spend(channel)["txid"] == txid,
        "the mutual close, at 95% of the estimate, confirms",
        f"closing_type {cluster.show_channel(channel)['resolution']['closing_type']}, wallet balance {balance}",
    )


run_check(check_close)
