"""Without `data/client`, the node drops the evicted funding of a force-closing channel.

--control: the node restarts with its directory intact.
"""

import shutil

from node_harness import run_node_command
from onchain_harness import mine_until_confirmed, run_check, start_funding


def check_funding(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 3_000_000)
    cluster.mine_and_wait(1)
    channel = start_funding(cluster, 1_000_000)
    txid = channel.peer.funding_txid[::-1].hex()
    print(run_node_command(cluster, "channel", "close", "--force", channel.channel_id.hex()))
    cluster.kill_participant("node")
    cluster.call_ledger("simevict", txid)
    if not is_control:
        shutil.rmtree(cluster.node_directory / "data" / "client")
    cluster.start_node()
    (is_confirmed,) = mine_until_confirmed(cluster, [txid], 4)
    return is_confirmed, "the funding confirms", f"{is_confirmed}, phase {cluster.show_channel(channel)['phase']}"


run_check(check_funding)
