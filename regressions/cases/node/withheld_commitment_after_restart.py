"""A refused payment's commitment waits while two probes are live, also across a restart, until the peer fails one.

--control: only two payments are refused.
"""

import os
from contextlib import ExitStack

from checks import require_true
from node_actions import PUSH_MSAT, fund_wallet, start_command
from node_harness import poll_until, run_scenario, send_failure
from peer import NODE
from taproot import hash_bytes
from wire_htlcs import process_until, process_until_idle, send_fulfillment
from wire_setup import get_summary, open_ready_channel


def check_withheld_commitment(cluster, is_control):
    fund_wallet(cluster)
    cluster.amend_limits("daily_spending_limit_sat=100000")
    channel = open_ready_channel(cluster, PUSH_MSAT)

    def start_payment(amount_msat, preimage):
        terms = ("--payment-hash", hash_bytes(preimage).hex(), "--amount-msat", amount_msat)
        return start_command(cluster, "pay", "--peer-id", channel.node_id.hex(), *terms)

    def commit_offer(htlc_id):
        process_until(channel, lambda: len(channel.peer.parties[NODE].updates) > htlc_id, f"HTLC {htlc_id}")
        process_until_idle(channel)

    def complete_payment(amount_msat, htlc_id):
        preimage = os.urandom(32)
        with start_payment(amount_msat, preimage) as process:
            commit_offer(htlc_id)
            send_fulfillment(channel, htlc_id, preimage)
            channel.send_commitment()
            process_until_idle(channel)
            require_true(process.wait(60) == 0, f"the payment of {amount_msat} msat failed")

    complete_payment(60_000_000, 0)
    with ExitStack() as commands:
        for probe_id in (1, 2):
            commands.enter_context(start_payment(60_000_000, os.urandom(32)))
            commit_offer(probe_id)
        if not is_control:
            commands.enter_context(start_payment(60_000_000, os.urandom(32)))
            require_true(poll_until(lambda: get_summary(channel)["pending_htlc_count"] == 3, 30), "no third HTLC")
    cluster.restart_node()
    channel.reestablish_channel()
    if not poll_until(lambda: get_summary(channel)["is_usable"], 30):
        return "expected a usable channel while two probes are live, got none"
    for probe_id in (1, 2):
        send_failure(channel, probe_id)
    channel.send_commitment()
    if not is_control:
        # A third probe has the peer revoke the replaced commitment.
        commit_offer(3)
        send_failure(channel, 3)
        channel.send_commitment()
    process_until_idle(channel)
    complete_payment(1_000_000, 3 if is_control else 4)
    return None


run_scenario(check_withheld_commitment)
