"""With an overstated estimate the pool's only output never splits, so paid forwards that are due together expire.

The node is stopped, and the wallet is empty. Blocks take 15 sat/vB. At the estimate of 177 sat/vB, each claim pays
about half of its forward. With `--control` the estimate is accurate.
"""

from onchain_harness import NODE, open_channels, run_check, wait_for_watchtower_passes
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
RESERVE_SAT = 9_000_000
FORWARDS_PER_CHANNEL = 8


def check_forwards(cluster, is_control):
    cluster.amend_limits(f"fee_reserve_sat={RESERVE_SAT}")
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), RESERVE_SAT)
    cluster.mine_and_wait(1)
    outgoings = open_channels(cluster, [950_000_000] * 2)
    incomings = [channel for _ in outgoings for channel in open_channels(cluster, [0] * FORWARDS_PER_CHANNEL)]
    height = cluster.get_height()
    for index, incoming in enumerate(incomings):
        outgoing, preimage = outgoings[index // FORWARDS_PER_CHANNEL], index.to_bytes(32)
        expiry = request_forward(incoming, outgoing, 100_000_000, height + 25, preimage)
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(incoming)
        incoming.socket.close()
        send_fulfillment(outgoing, index % FORWARDS_PER_CHANNEL, preimage)
        outgoing.commit_updates()
        process_until_idle(outgoing)
    cluster.kill_participant("node")
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 15, "estimate_sat_per_vb": 15 if is_control else 177})
    cluster.call_ledger("simmine", expiry - 13 - height)
    htlcs = [channel.list_htlc_outputs(NODE, channel.get_latest_number(NODE))[1][0] for channel in incomings]
    while htlcs and cluster.get_height() < expiry:
        wait_for_watchtower_passes(cluster)
        cluster.call_ledger("simmine", 1)
        htlcs = [htlc for htlc in htlcs if not (cluster.get_spend(htlc["txid"], htlc["vout"]) or {}).get("height")]
    blocks = expiry - cluster.get_height()
    return not htlcs, "all paid forwards are claimed by their expiry", f"{len(htlcs)} unclaimed, {blocks} blocks left"


run_check(check_forwards)
