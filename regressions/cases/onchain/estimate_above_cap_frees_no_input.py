"""An urgent claim frees no fee input while the estimate exceeds its cap, although blocks take far less than the cap.

Closes at 1 to 5 sat/vB hold the reserve. Then blocks take 100 sat/vB, and the estimates below 64 blocks are 600 sat/vB,
above `max_bump_feerate_per_kw`. With `--control` there are no such closes, and the capped claim confirms.
"""

import subprocess
import time

from node_actions import get_funding_spend
from onchain_harness import NODE, PEER, mine_until_expiry, open_channels, route_through_proxy, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

RESERVE_OUTPUT_COUNT = 8


def handle_call(call, forward_call):
    reply = forward_call(call)
    if call["method"] == "estimatesmartfee" and call["params"][0] >= 64:
        reply["result"]["feerate"] = min(reply["result"]["feerate"], 0.00005)
    return reply


def check_forward(cluster, is_control):
    route_through_proxy(cluster, handle_call)
    cluster.start_node()
    push_amounts_msat = [0, 900_000_000, 0] + [400_000_000] * RESERVE_OUTPUT_COUNT
    incoming, outgoing, other_incoming, *other_channels = open_channels(cluster, push_amounts_msat)
    for index, channel in enumerate(other_channels, 1):
        request_forward(other_incoming, channel, 50_000_000, cluster.get_height() + 400, index.to_bytes(32))
        channel.receive_update(UPDATE_ADD)
        process_until_idle(channel)
        channel.socket.close()
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    if is_control:
        other_channels = []
    cluster.mine_and_wait(incoming_expiry - 20 - cluster.get_height())

    command = [cluster.binary, "channel", "close", "--force", "--timeout-s", "5", "--dir", str(cluster.node_directory)]
    for channel in other_channels:
        subprocess.run([*command, channel.channel_id.hex()], capture_output=True)
    deadline_s = time.monotonic() + 35
    while time.monotonic() < deadline_s and not all(map(get_funding_spend, other_channels)):
        time.sleep(0.5)
    # A watchtower restores within 10 s an anchor spend that the other has replaced.
    time.sleep(12)
    print(f"{sum(map(bool, map(get_funding_spend, other_channels)))} commitments are in the mempool")
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 100, "estimate_sat_per_vb": 600})

    mine_until_expiry(cluster, incoming, incoming_expiry)
    owner = NODE if incoming.is_funding_spent() else PEER
    txid, (htlc,) = incoming.list_htlc_outputs(owner, incoming.get_latest_number(owner))
    is_claimed = bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))
    if not is_claimed:
        if owner == PEER:
            incoming.mine_commitment()
        cluster.call_ledger("simminetransactions", [incoming.build_htlc_claim(htlc)])
    balance_sat = cluster.run_command("wallet", "balance", "--fee-reserve", "--dir", cluster.node_directory)
    return (
        is_claimed,
        f"the incoming HTLC of the paid forward, 800,000 sat, is claimed by its expiry {incoming_expiry}",
        f"{'it is claimed' if is_claimed else 'the upstream peer timed it out'}; the reserve has {balance_sat} sat",
    )


run_check(check_forward)
