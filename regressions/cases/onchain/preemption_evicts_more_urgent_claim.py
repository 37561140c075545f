"""A small close with blocks to spare takes the fee input of a large HTLC transaction in that one's last block.

The pool has one output. After an outage, the commitment confirms 1 block before the expiry. The estimate then rises
from 1 to 2 sat/vB, and blocks still take 1. With `--control` the small forward is far from its expiry.
"""

import time

from checks import wait_until
from node_actions import get_funding_spend
from onchain_harness import NODE, WATCHTOWER_NAMES, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"


def pay_forward(incoming, outgoing, htlc_id, amount_msat, outgoing_expiry):
    preimage = htlc_id.to_bytes(32)
    incoming_expiry = request_forward(incoming, outgoing, amount_msat, outgoing_expiry, preimage)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, htlc_id, preimage)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    return incoming_expiry


def check_forward(cluster, is_control):
    cluster.start_node()
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, "--all")
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), 20_000_000)
    cluster.mine_and_wait(1)
    other_incoming, incoming, outgoing = open_channels(cluster, [0, 0, 950_000_000])
    height = cluster.get_height()
    expiry = pay_forward(incoming, outgoing, 0, 800_000_000, height + 25)
    pay_forward(other_incoming, outgoing, 1, 50_000_000, height + (125 if is_control else 41))
    cluster.mine_and_wait(expiry - 19 - height)
    for name in ("node", *WATCHTOWER_NAMES):
        cluster.kill_participant(name)
    cluster.call_ledger("simmine", 17)
    for name in WATCHTOWER_NAMES:
        cluster.start_participant(name)
    cluster.start_node()
    wait_until(lambda: get_funding_spend(incoming), "the commitment")
    time.sleep(3)
    cluster.mine_and_wait(1)
    txid, (htlc,) = incoming.list_htlc_outputs(NODE, incoming.get_latest_number(NODE))
    wait_until(lambda: cluster.get_spend(txid, htlc["vout"]), "the HTLC transaction")
    # The watchtowers read the node's close request within 10 s.
    time.sleep(11.5)
    cluster.call_ledger("simsetbehavior", {"estimate_sat_per_vb": 2})
    deadline_s = time.monotonic() + 12
    while time.monotonic() < deadline_s and not get_funding_spend(other_incoming):
        time.sleep(0.5)
    # A watchtower restores an evicted claim within 10 s.
    time.sleep(15)
    print("in the mempool:", bool(cluster.get_spend(txid, htlc["vout"])), bool(get_funding_spend(other_incoming)))
    cluster.mine_and_wait(1)
    assert cluster.get_height() == expiry
    is_claimed = bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))
    if not is_claimed:
        cluster.call_ledger("simminetransactions", [incoming.build_htlc_claim(htlc)])
    return (
        is_claimed,
        f"the incoming HTLC of the paid forward, 800,000 sat, is claimed by its expiry {expiry}",
        "it is claimed" if is_claimed else "the upstream peer timed it out",
    )


run_check(check_forward)
