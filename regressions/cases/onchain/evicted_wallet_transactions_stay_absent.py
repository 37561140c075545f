"""An evicted withdrawal and an evicted funding must return to the mempool, without a command and without the voters.

With --control nothing is evicted.
"""

from deployment import DESTINATION
from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_restoration(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    cluster.mine_and_wait(1)
    approval = cluster.approve_admin_operation("withdrawal", "--address", DESTINATION, "--amount-sat", 700_000)
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    txids = [
        cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval),
        start_funding(cluster, 2_000_000).peer.funding_txid[::-1].hex(),
    ]
    for name in [name for name in cluster.initial_pids if name.startswith("device")]:
        cluster.kill_participant(name)
    for txid in [] if is_control else txids:
        cluster.call_ledger("simevict", txid)
    # Too few voters are left to wait for.
    cluster.mine_and_wait = lambda block_count: cluster.call_ledger("simmine", block_count)
    results = mine_until_confirmed(cluster, txids, 5)
    return all(results), "the withdrawal and the funding confirm", results


run_check(check_restoration)
