"""A reorganized mutual close is evicted, and pays half the estimate. It returns, and only `--force` replaces it.

--control: the mempool keeps it, and the estimate is unchanged until `--force`.
"""

from concurrent.futures import ThreadPoolExecutor

from checks import TIMEOUT_S
from node_actions import get_funding_spend, start_command, suspend_confirmations
from onchain_harness import open_channels, run_check, wait_until
from wire_channel import SHUTDOWN


def check_close(cluster, is_control):
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 20})
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    (channel,) = open_channels(cluster, [400_000_000])
    arguments = ("channel", "close", "--dir", cluster.node_directory, channel.channel_id.hex())
    with ThreadPoolExecutor() as executor:
        closing = executor.submit(cluster.run_command, *arguments)
        channel.expect_message(SHUTDOWN)
        channel.send_shutdown()
        txid = channel.accept_close()[::-1].hex()
        closing.result()
    cluster.mine_and_wait(1)
    wait_until(lambda: cluster.show_channel(channel)["resolution"], "the node's view of the close")
    suspend_confirmations(cluster, 20 if is_control else 40)
    cluster.call_ledger("invalidateblock", cluster.call_ledger("getblockhash", cluster.get_height()))
    if not is_control:
        cluster.call_ledger("simevict", txid)
    cluster.mine_and_wait(2)
    wait_until(lambda: get_funding_spend(channel), "a spend of the funding output")
    restored_txid = get_funding_spend(channel)["txid"]
    if restored_txid != txid:
        return False, f"the mutual close {txid} in the mempool", restored_txid
    suspend_confirmations(cluster, 40)
    cluster.mine_and_wait(1)
    # The exit status is 3 if the fee exceeds the node's limit, so that a watchtower pays it.
    with start_command(cluster, "channel", "close", "--force", channel.channel_id.hex()) as process:
        status = process.wait(TIMEOUT_S)
    wait_until(lambda: get_funding_spend(channel)["txid"] != txid, "our commitment")
    return status in (0, 3), "exit status 0 or 3 of --force", status


run_check(check_close)
