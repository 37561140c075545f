"""The node's anchor spend replaces an approved withdrawal of the wallet, although the fee reserve has free outputs.

With `--control` the wallet has a second output.
"""

from onchain_harness import NODE, mine_until_expiry, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment

OTHER_ADDRESS = "bcrt1pgxsektq3j6k68kay3wd3p9yennlwqd04dht7t2wvtx3pgmx9rgssjtgwyx"
ADDRESS, SCRIPT = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "0014751e76e8199196d454941c45d1b3a323f1433bd6"
AMOUNT_SAT = 700_000


def run_withdrawal(cluster, address, *options):
    approval = cluster.approve_admin_operation("withdrawal", "--address", address, *options)
    cluster.run_command("wallet", "withdraw", "--dir", cluster.node_directory, "--approval", approval)


def check_withdrawal(cluster, is_control):
    cluster.start_node()
    run_withdrawal(cluster, OTHER_ADDRESS, "--all")
    for _ in range(8):
        cluster.fund_script(cluster.get_account_script("--fee-reserve"), 2_500_000)
    for _ in range(2 if is_control else 1):
        cluster.fund_script(cluster.get_account_script(), 2_000_000)
    cluster.mine_and_wait(1)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    incoming_expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)

    cluster.mine_and_wait(incoming_expiry - 19 - cluster.get_height())
    run_withdrawal(cluster, ADDRESS, "--amount-sat", AMOUNT_SAT)
    cluster.call_ledger("simsetbehavior", {"mining_sat_per_vb": 5})
    mine_until_expiry(cluster, incoming, incoming_expiry)
    txid, (htlc,) = incoming.list_htlc_outputs(NODE, incoming.get_latest_number(NODE))
    claim_height = (cluster.get_spend(txid, htlc["vout"]) or {}).get("height")
    print(f"claim_height {claim_height}, incoming_expiry {incoming_expiry}")
    print((cluster.directory / "node.log").read_text()[-2000:])
    cluster.call_ledger("simsetbehavior", {})
    cluster.call_ledger("simmine", 3)
    paid_sat = cluster.call_ledger("simgetbalance", SCRIPT)
    return (
        bool(claim_height) and paid_sat == AMOUNT_SAT,
        f"a claimed forward, and {AMOUNT_SAT} sat paid",
        f"is_claimed={bool(claim_height)}, {paid_sat} sat paid",
    )


run_check(check_withdrawal)
