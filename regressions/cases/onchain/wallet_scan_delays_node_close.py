"""A node without a ledger index must pay for a close from the wallet's outputs that the voters report.

`scantxoutset` fails, and pruning stands for the hours that a search of mainnet's blocks takes. No watchtower runs.
With --control the ledger has no fault.
"""

from node_actions import get_funding_spend
from node_harness import poll_until, run_node_command
from onchain_harness import WATCHTOWER_NAMES, open_channels, run_check


def check_close(cluster, is_control):
    cluster.start_node()
    cluster.fund_script(cluster.get_account_script(), 1_000_000)
    (channel,) = open_channels(cluster, [400_000_000])
    cluster.mine_and_wait(5)
    for name in ("node", *WATCHTOWER_NAMES):
        cluster.kill_participant(name)
    for path in (cluster.node_directory / "data").glob("ledger-index.db*"):
        path.unlink()
    if not is_control:
        errors = {"scantxoutset": {"code": -8, "message": "Scan already in progress"}}
        cluster.call_ledger("simsetbehavior", {"errors": errors, "prune_height": cluster.get_height()})
    cluster.spawn_node()

    def request_close():
        run_node_command(cluster, "channel", "close", "--force", channel.channel_id.hex())
        return get_funding_spend(channel)

    is_broadcast = poll_until(request_close, 30)
    return is_broadcast, "the commitment in the mempool", f"{is_broadcast=}"


run_check(check_close)
