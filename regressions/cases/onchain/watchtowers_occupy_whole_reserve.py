"""Two watchtowers each give half of the fee reserve to closes without a deadline, and a paid forward is then lost.

The pool has two outputs of 5,000,000 sat, and the wallet is empty. Blocks take 20 sat/vB throughout. The proxy
changes only `estimatesmartfee`, which is lower for a later target, as bitcoind's is. `--control` runs one watchtower.
"""

import subprocess
import time

from node_actions import get_funding_spend
from onchain_harness import NODE, PEER, WATCHTOWER_NAMES, open_channels, route_through_proxy, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

# Any address that is not the cluster's.
EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
# Each start of a watchtower selects a random order of equal outputs, so two orders differ in half of the attempts.
MAX_ATTEMPT_COUNT = 10


def handle_call(call, forward_call):
    reply = forward_call(call)
    if call["method"] == "estimatesmartfee" and call["params"][0] >= 64:
        reply["result"]["feerate"] = min(reply["result"]["feerate"], 0.00005)
    return reply


def replace_reserve(cluster):
    """Withdraws the initial reserve, deposits two outputs, and returns their outpoints."""
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    outpoints = [cluster.fund_script(cluster.get_account_script("--fee-reserve"), 5_000_000) for _ in range(2)]
    cluster.mine_and_wait(1)
    return [(txid[::-1].hex(), vout) for txid, vout in outpoints]


def check_forward(cluster, is_control):
    route_through_proxy(cluster, handle_call)
    if is_control:
        cluster.kill_participant(WATCHTOWER_NAMES[1])
    cluster.start_node()
    reserve_outpoints = replace_reserve(cluster)
    incoming, outgoing, *idle_channels = open_channels(cluster, [0, 900_000_000] + [400_000_000] * 4)
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20})
    cluster.mine_and_wait(incoming_expiry - 20 - cluster.get_height())

    command = [cluster.binary, "channel", "close", "--force", "--timeout-s", "5", "--dir", str(cluster.node_directory)]
    for channel in idle_channels:
        channel.socket.close()
        subprocess.run([*command, channel.channel_id.hex()], capture_output=True)
    cluster.mine_and_wait(1)
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        time.sleep(4)
        spends = [spend for outpoint in reserve_outpoints if (spend := cluster.get_spend(*outpoint))]
        if len(spends) == 2 or is_control or attempt_count == MAX_ATTEMPT_COUNT:
            break
        for name in WATCHTOWER_NAMES:
            cluster.kill_participant(name)
        for commitment in filter(None, map(get_funding_spend, idle_channels)):
            cluster.call_ledger("simevict", commitment["txid"])
        for name in WATCHTOWER_NAMES:
            cluster.start_participant(name)
    print(f"attempt {attempt_count}: closes without a deadline spend {len(spends)} of the reserve's 2 outputs")

    while cluster.get_height() < incoming_expiry:
        cluster.mine_and_wait(1)
        time.sleep(1.5)
    owner = NODE if incoming.is_funding_spent() else PEER
    txid, (htlc,) = incoming.list_htlc_outputs(owner, incoming.get_latest_number(owner))
    is_claimed = bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))
    if not is_claimed:
        if owner == PEER:
            incoming.mine_commitment()
            time.sleep(3)
        cluster.call_ledger("simminetransactions", [incoming.build_htlc_claim(htlc)])
    balance_sat = cluster.run_command("wallet", "balance", "--fee-reserve", "--dir", cluster.node_directory)
    return (
        is_claimed,
        f"the incoming HTLC of the paid forward, 800,000 sat, is claimed by its expiry {incoming_expiry}",
        f"{'it is claimed' if is_claimed else 'the upstream peer timed it out'}; the reserve has {balance_sat} sat",
    )


run_check(check_forward)
