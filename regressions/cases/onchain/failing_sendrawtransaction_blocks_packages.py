"""While `sendrawtransaction` fails, no zero-fee commitment is broadcast, although only `submitpackage` can do that.

--control: the call fails with code -1, which `send_transaction` ignores.
"""

import time

from node_actions import fund_wallet
from onchain_harness import NODE, PEER, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle, request_forward, send_fulfillment


def check_forward(cluster, is_control):
    cluster.start_node()
    fund_wallet(cluster)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    expiry = request_forward(incoming, outgoing, 800_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(incoming)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    cluster.mine_and_wait(expiry - 20 - cluster.get_height())
    error = {"code": -32603, "message": "Internal error"}
    errors = {"sendrawtransaction": error | {"code": -1} if is_control else error}
    cluster.call_ledger("simsetbehavior", {"errors": errors})

    def is_claimed(owner):
        txid, (htlc,) = incoming.list_htlc_outputs(owner, incoming.get_latest_number(owner))
        return bool((cluster.get_spend(txid, htlc["vout"]) or {}).get("height"))

    while cluster.get_height() < expiry and not is_claimed(NODE):
        cluster.mine_and_wait(1)
        time.sleep(1.5)
    expected = "the incoming HTLC of the paid forward, 800,000 sat, is claimed by its expiry"
    if is_claimed(NODE) or incoming.is_funding_spent():
        return is_claimed(NODE), expected, f"our commitment has confirmed; claimed {is_claimed(NODE)}"
    _, (htlc,) = incoming.list_htlc_outputs(PEER, incoming.get_latest_number(PEER))
    incoming.mine_commitment()
    cluster.call_ledger("simminetransactions", [incoming.build_htlc_claim(htlc)])
    return False, expected, "no close; the upstream peer timed it out"


run_check(check_forward)
