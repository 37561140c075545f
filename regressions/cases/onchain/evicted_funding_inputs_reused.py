"""The wallet spends the input of an evicted funding transaction again, so that channel is never funded."""

import time

from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_fundings(cluster, is_control):
    cluster.start_node()
    for amount_sat in (1_500_000, 5_000_000):
        cluster.fund_script(cluster.get_account_script(), amount_sat)
    cluster.mine_and_wait(1)
    first = start_funding(cluster, 1_000_000)
    # One block omits the funding transaction, which stays in the mempool.
    cluster.call_ledger("simminetransactions", [])
    cluster.wait_for_voters()
    cluster.wait_for_node_height()
    time.sleep(3)
    if not is_control:
        cluster.call_ledger("simevict", first.peer.funding_txid[::-1].hex())
    second = start_funding(cluster, 1_000_000)

    txids = [channel.peer.funding_txid[::-1].hex() for channel in (first, second)]
    are_confirmed = mine_until_confirmed(cluster, txids, 8)
    failure_count = (cluster.directory / "node.log").read_text().count("cannot broadcast the funding transaction")
    return (
        all(are_confirmed),
        "both fundings confirm, as both commands exited with 0",
        f"confirmed {are_confirmed} after 8 blocks; the first channel's phase is "
        f"{cluster.show_channel(first)['phase']}, after {failure_count} failed broadcasts",
    )


run_check(check_fundings)
