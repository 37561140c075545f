"""A force close waits until its HTLC is about to expire, if the pool has one output and the wallet is empty.

The proxy changes only `estimatesmartfee`, which is lower for a later target, as bitcoind's is. `--control` omits it.
"""

import subprocess
import time

from onchain_harness import open_channels, route_through_proxy, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
MAX_BLOCK_COUNT = 30


def handle_call(call, forward_call):
    reply = forward_call(call)
    if call["method"] == "estimatesmartfee" and call["params"][0] <= 4:
        reply["result"]["feerate"] = max(reply["result"]["feerate"], 0.00005)
    return reply


def check_close(cluster, is_control):
    if not is_control:
        route_through_proxy(cluster, handle_call)
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), 10_000_000)
    cluster.mine_and_wait(1)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 500)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    outgoing.socket.close()

    command = [cluster.binary, "channel", "close", "--force", "--timeout-s", "5", "--dir", str(cluster.node_directory)]
    subprocess.run([*command, outgoing.channel_id.hex()], capture_output=True)
    for _ in range(MAX_BLOCK_COUNT):
        cluster.mine_and_wait(1)
        if outgoing.is_funding_spent():
            break
        time.sleep(1)
    is_closed = outgoing.is_funding_spent()
    return is_closed, f"the reserve pays for the force close within {MAX_BLOCK_COUNT} blocks", f"closed {is_closed}"


run_check(check_close)
