"""After a restart, a close on the pool's only output stops at 117,000 sat, and a paid forward is lost.

The wallet is empty. The upstream peer has 20 more HTLCs pending. The close is broadcast at 20 sat/vB. Blocks then take
110 sat/vB, and the estimate is 350. With `--control` the estimate is accurate.
"""

from checks import wait_until
from node_actions import get_funding_spend
from onchain_harness import NODE, WATCHTOWER_NAMES, open_channels, run_check, wait_for_watchtower_passes
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
PENDING_HTLC_COUNT = 20


def check_forward(cluster, is_control):
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), 10_000_000)
    cluster.mine_and_wait(1)
    incoming, outgoing = open_channels(cluster, [0, 950_000_000])
    height = cluster.get_height()
    for index in range(PENDING_HTLC_COUNT):
        request_forward(incoming, outgoing, 2_000_000, height + 500, (index + 1).to_bytes(32))
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(incoming)
    expiry = request_forward(incoming, outgoing, 800_000_000, height + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, PENDING_HTLC_COUNT)
    outgoing.commit_updates()
    process_until_idle(outgoing)

    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20})
    cluster.mine_and_wait(expiry - 13 - height)
    wait_until(lambda: get_funding_spend(incoming), "the commitment")
    for name in WATCHTOWER_NAMES:
        cluster.kill_participant(name)
        cluster.start_participant(name)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 110, "estimate_sat_per_vb": 110 if is_control else 350})
    txid, htlcs = incoming.list_htlc_outputs(NODE, incoming.get_latest_number(NODE))
    vout = max(htlcs, key=lambda htlc: htlc["amount_msat"])["vout"]
    is_claimed = False
    while not is_claimed and cluster.get_height() < expiry:
        wait_for_watchtower_passes(cluster)
        cluster.mine_and_wait(1)
        is_claimed = bool((cluster.get_spend(txid, vout) or {}).get("height"))
    return is_claimed, f"the paid forward is claimed by its expiry {expiry}", f"claimed {is_claimed}"


run_check(check_forward)
