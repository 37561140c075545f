"""An underpaying maintenance holds the pool's only output, and a force close without HTLCs never confirms.

The wallet is empty. The feerate then rises from 1 to 20 sat/vB. With `--control` the maintenance confirms first.
"""

import subprocess

from onchain_harness import open_channels, run_check, wait_for_watchtower_passes
from reserve_scenario import EXTERNAL_ADDRESS, RESERVE_SAT, start_maintenance

MAX_BLOCK_COUNT = 60


def check_close(cluster, is_control):
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    (channel,) = open_channels(cluster, [900_000_000])
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), RESERVE_SAT)
    cluster.mine_and_wait(1)
    start_maintenance(cluster)
    if is_control:
        cluster.mine_and_wait(1)
    channel.socket.close()
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20, "estimate_sat_per_vb": 20})
    command = [cluster.binary, "channel", "close", "--dir", str(cluster.node_directory), channel.channel_id.hex()]
    result = subprocess.run([*command, "--force", "--timeout-s", "5"], capture_output=True, text=True)
    print(result.returncode, result.stdout, result.stderr)
    block_count = 0
    while block_count < MAX_BLOCK_COUNT and not channel.is_funding_spent():
        wait_for_watchtower_passes(cluster)
        cluster.mine_and_wait(1)
        block_count += 1
    print(cluster.run_command("status", "--dir", cluster.node_directory).splitlines()[0])
    is_closed = channel.is_funding_spent()
    return is_closed, f"a confirmed close within {MAX_BLOCK_COUNT} blocks", f"{is_closed=} after {block_count=}"


run_check(check_close)
