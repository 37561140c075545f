"""A peer claims a payment on the ledger and then fails it, while the node's bitcoind misses the close."""

import os

from checks import wait_until
from node_actions import PUSH_MSAT, allow_payments
from node_harness import send_failure
from onchain_harness import CallProxy, ClaimingChannel
from payment_harness import AMOUNT_MSAT, approve_payment, run_payment, start_payment
from peer import PEER
from wire_channel import UPDATE_ADD
from wire_htlcs import process_until_idle
from wire_setup import get_summary, open_ready_channel


def check_payment(cluster, is_control, is_approved, reconnects=False):
    replies, is_frozen = {}, False

    def handle_call(call, forward_call):
        if call["method"] not in ("getblockchaininfo", "waitforblockheight"):
            return forward_call(call)
        reply = forward_call(call)
        if not is_frozen:
            replies[call["method"]] = reply
        return replies.get(call["method"], reply) | {"id": call["id"]}

    cluster.set_ledger_url("node", CallProxy(cluster, handle_call).url)
    cluster.start_node()
    allow_payments(cluster)
    first, second = open_ready_channel(cluster, PUSH_MSAT), open_ready_channel(cluster, PUSH_MSAT)
    # The subclass keeps the signatures from commitment 1 on.
    first.__class__, first.htlc_signatures = ClaimingChannel, [[]]
    preimage = os.urandom(32)
    options = ("--approval", approve_payment(cluster, preimage)) if is_approved else ()
    with start_payment(first, preimage, *options):
        first.receive_update(UPDATE_ADD)
        process_until_idle(first)
    # The restart ends the command's own retries.
    cluster.restart_node()
    first.reestablish_channel()
    second.reestablish_channel()
    is_frozen = True
    if not is_control:
        number = first.get_latest_number(PEER)
        _, (htlc,) = first.list_htlc_outputs(PEER, number)
        transactions = [first.peer.signed_commitments[number].hex(), first.build_htlc_claim(htlc, preimage)]
        cluster.call_ledger("simminetransactions", transactions)
        cluster.wait_for_voters()
    if reconnects:
        height = cluster.get_height()

        def has_voter_heights():
            return all(voter["ledger_height"] == height for voter in cluster.call_node("get_info")["health"]["voters"])

        wait_until(has_voter_heights, "a node that knows the voters' height")
        first.reestablish_channel()
    send_failure(first, 0)
    first.send_commitment()
    process_until_idle(first)
    statuses = []

    def repeat_payment():
        status, output = run_payment(second, preimage)
        statuses.append(status)
        return "has not ended" not in output

    wait_until(repeat_payment, "the end of the first part")
    # The fee limit supersedes the first approval even if both expire in the same second.
    approval_path = approve_payment(cluster, preimage, "--fee-limit-msat", 1)
    status, output = run_payment(second, preimage, "--approval", approval_path)
    paid_msat = PUSH_MSAT - get_summary(second)["local_balance_msat"] + (0 if is_control else AMOUNT_MSAT)
    expected, actual = (AMOUNT_MSAT, [0, 0] if is_control else [3, 3]), (paid_msat, [statuses[-1], status])
    return actual == expected, f"msat paid and exit statuses {expected}", f"{actual}: {output}"
