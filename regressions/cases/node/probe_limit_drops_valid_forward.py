"""While the peer holds two probes, a refused payment fails a valid forward that shares its commitment.

--control: the peer holds one probe.
"""

import os
import time

from node_actions import PUSH_MSAT, fund_wallet, start_command
from node_harness import run_scenario, send_failure
from peer import NODE
from taproot import hash_bytes
from wire_channel import COMMITMENT_SIGNED, UPDATE_ADD
from wire_htlcs import get_removal, process_messages, process_until, process_until_idle, request_forward
from wire_setup import open_ready_channel


def check_forward(cluster, is_control):
    fund_wallet(cluster)
    cluster.amend_limits("daily_spending_limit_sat=100000")
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)

    def start_payment():
        terms = ("--payment-hash", os.urandom(32).hex(), "--amount-msat", 60_000_000)
        return start_command(cluster, "pay", "--peer-id", outgoing.node_id.hex(), *terms)

    def is_offered():
        additions = (update["add"] for update in outgoing.peer.parties[NODE].updates)
        return any(addition["payment_hash"] == hash_bytes(bytes(32)) for addition in additions)

    def is_decided():
        process_messages(incoming, 0.05)
        return is_offered() or get_removal(incoming, 0)

    # The peer holds the first payment. Each later one exceeds the daily limit, and becomes a probe.
    probe_count = 1 if is_control else 2
    for index in range(1 + probe_count):
        with start_payment():
            outgoing.expect_message(UPDATE_ADD)
            outgoing.expect_message(COMMITMENT_SIGNED)
            if index < probe_count:
                outgoing.send_revocation()
                outgoing.send_commitment()
                process_until_idle(outgoing)
    # Both offers wait for the last revocation.
    with start_payment():
        time.sleep(1)
        request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 100)
        process_until_idle(incoming)
        process_messages(incoming, 0.5)
        outgoing.send_revocation()
        process_messages(outgoing, 0.5)
        for htlc_id in range(1, 1 + probe_count):
            send_failure(outgoing, htlc_id)
            if outgoing.peer.is_commitment_due(NODE):
                outgoing.send_commitment()
            process_until_idle(outgoing)
        process_until(outgoing, is_decided, "the offer or the failure of the forward")
    return None if is_offered() else "expected an offer of the valid forward, got its failure"


run_scenario(check_forward)
