"""`channel open` spends the inputs of an earlier funding transaction that the mempool has dropped.

Both commands exit with 0, but the first channel is never funded.
--control: a block arrives between the eviction and the second command, so the node has rebroadcast the first.
"""

import time
from contextlib import suppress

from checks import CheckError, require_true, wait_until
from node_actions import get_wallet_script, start_command, suspend_confirmations
from node_harness import poll_until, run_scenario
from wire_channel import WireChannel
from wire_setup import get_summary


def open_funded_channel(cluster):
    """Runs `channel open` with a new peer, and returns its channel and the exit status."""
    channel = WireChannel(cluster)
    channel.check_connection()
    with start_command(
        cluster, "channel", "open", "--peer-id", channel.node_id.hex(), "--amount-sat", 500_000
    ) as process:
        with suppress(CheckError):
            channel.accept_channel()
        return channel, process.wait(60)


def check_evicted_funding(cluster, is_control):
    cluster.fund_script(get_wallet_script(cluster), 3_000_000)
    cluster.mine_and_wait(1)
    suspend_confirmations(cluster)
    first, first_status = open_funded_channel(cluster)
    require_true(first_status == 0, f"the first channel open has exit status {first_status}")
    time.sleep(2)
    cluster.call_ledger("simevict", first.peer.funding_txid[::-1].hex())
    if is_control:
        cluster.mine_and_wait(1)
        wait_until(lambda: cluster.call_ledger("getmempoolinfo")["size"], "the rebroadcast")
    _, second_status = open_funded_channel(cluster)
    cluster.call_ledger("simsetbehavior", {})
    for _ in range(12):
        cluster.mine_and_wait(1)
        # `is_funding_spent` is false only for a confirmed, unspent output.
        if poll_until(lambda: not first.is_funding_spent(), 1):
            return None
    log_lines = (cluster.directory / "node.log").read_text().splitlines()
    errors = [line.partition("error=")[2] for line in log_lines if "cannot broadcast the funding" in line]
    return (
        f"expected the first funding to confirm, got phase {get_summary(first)['phase']} after 12 blocks, exit "
        "statuses "
        f"{first_status} and {second_status}, and {len(errors)} failed broadcasts: {errors[-1:]}"
    )


run_scenario(check_evicted_funding)
