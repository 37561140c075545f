"""A pending withdrawal of 50,000 sat holds the pool's only output after a fee rise, and a paid forward is lost.

The reserve has 20,000,000 sat, and the wallet is empty. With `--control` the withdrawal confirms before the rise.
"""

import subprocess

from onchain_harness import NODE, PEER, mine_until_expiry, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

EXTERNAL_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"


def run_withdrawal(cluster, expected_status, *options):
    approval = cluster.approve_admin_operation("withdrawal", "--address", EXTERNAL_ADDRESS, *options)
    command = [cluster.binary, "wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result.stderr


def check_forward(cluster, is_control):
    cluster.start_node()
    run_withdrawal(cluster, 0, "--all")
    cluster.fund_script(cluster.get_account_script("--fee-reserve"), 20_000_000)
    cluster.mine_and_wait(1)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)

    assert "once it confirms" in run_withdrawal(cluster, 3, "--fee-reserve", "--amount-sat", 50_000)
    if is_control:
        cluster.mine_and_wait(1)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 20})
    cluster.mine_and_wait(incoming_expiry - 20 - cluster.get_height())
    mine_until_expiry(cluster, incoming, incoming_expiry)
    owner = NODE if incoming.is_funding_spent() else PEER
    txid, (htlc,) = incoming.list_htlc_outputs(owner, incoming.get_latest_number(owner))
    is_claimed = bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))
    if not is_claimed:
        if owner == PEER:
            incoming.mine_commitment()
        cluster.call_ledger("simminetransactions", [incoming.build_htlc_claim(htlc)])
    return (
        is_claimed,
        f"the incoming HTLC of the paid forward, 800,000 sat, is claimed by its expiry {incoming_expiry}",
        "it is claimed" if is_claimed else "the upstream peer timed it out",
    )


run_check(check_forward)
