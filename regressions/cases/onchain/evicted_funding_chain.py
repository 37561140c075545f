"""Two fundings in one block form a chain. After a fee spike evicts both, neither returns to the mempool."""

import time
from contextlib import suppress

from checks import CheckError
from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_fundings(cluster, is_control):
    cluster.start_node()
    for amount_sat in [2_500_000, 2_500_000] if is_control else [5_000_000]:
        cluster.fund_script(cluster.get_account_script(), amount_sat)
    cluster.mine_and_wait(1)
    channels = [start_funding(cluster, 1_000_000)]
    # A node may refuse to fund a channel from unconfirmed change.
    with suppress(CheckError):
        channels.append(start_funding(cluster, 1_000_000))
    txids = [channel.peer.funding_txid[::-1].hex() for channel in channels]
    time.sleep(1)

    # The mempool's minimum rises from 1 to 10 sat/vB, which evicts both transactions.
    cluster.call_ledger("simsetminfeerate", 2_500)
    for txid in txids:
        cluster.call_ledger("simevict", txid)

    during_spike = mine_until_confirmed(cluster, txids, 12)
    cluster.call_ledger("simsetminfeerate", 250)
    after_spike = mine_until_confirmed(cluster, txids, 6)
    return (
        all(during_spike),
        "every accepted funding confirms within 12 blocks at 10 sat/vB",
        f"confirmed {during_spike}; after 6 more blocks at 1 sat/vB {after_spike}",
    )


run_check(check_fundings)
