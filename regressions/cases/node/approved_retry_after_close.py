"""An approved payment whose only part failed on a closed channel cannot be retried, even with a new approval.

--control: the peer fails the part before the channel closes.
"""

import os

from checks import require_true, wait_until
from node_actions import PUSH_MSAT, fund_wallet, get_funding_spend, start_command
from node_harness import poll_until, run_scenario, send_failure
from peer import NODE, PEER
from taproot import hash_bytes
from wire_channel import UPDATE_ADD
from wire_htlcs import process_messages, process_until_idle, send_fulfillment
from wire_setup import open_ready_channel

AMOUNT_MSAT = 50_000_000


def start_payment(channel, payment_hash):
    """Runs `pay` with a new approval."""
    terms = ("--payment-hash", payment_hash.hex(), "--amount-msat", AMOUNT_MSAT)
    approval_path = channel.cluster.approve_admin_operation("payment", *terms)
    return start_command(
        channel.cluster, "pay", "--peer-id", channel.node_id.hex(), *terms, "--approval", approval_path
    )


def answer_parts(channel, process, send_removal):
    """Calls `send_removal` with the id of each offered HTLC, until `process` exits."""

    def answer_and_poll():
        process_messages(channel, 0.1)
        htlc_id = len(channel.peer.parties[PEER].updates)
        if htlc_id < len(channel.peer.parties[NODE].updates):
            process_until_idle(channel)
            send_removal(htlc_id)
            channel.send_commitment()
        return process.poll() is not None

    wait_until(answer_and_poll, "the exit of pay")


def check_retry(cluster, is_control):
    fund_wallet(cluster)
    first, second = open_ready_channel(cluster, PUSH_MSAT), open_ready_channel(cluster, PUSH_MSAT)
    preimage = os.urandom(32)
    payment_hash = hash_bytes(preimage)
    with start_payment(first, payment_hash) as process:
        if is_control:
            answer_parts(first, process, lambda htlc_id: send_failure(first, htlc_id))
        else:
            first.receive_update(UPDATE_ADD)
        first.socket.close()
        cluster.run_command("channel", "close", "--force", first.channel_id.hex(), "--dir", cluster.node_directory)
        wait_until(lambda: get_funding_spend(first), "the commitment")
        for _ in range(30):
            cluster.mine_and_wait(10)
            if poll_until(lambda: process.poll() is not None, 1):
                break
        require_true(process.poll() == 1, f"the first pay has exit status {process.poll()} instead of 1")
        print("first pay:", process.communicate()[0].strip())
    with start_payment(second, payment_hash) as process:
        answer_parts(second, process, lambda htlc_id: send_fulfillment(second, htlc_id, preimage))
        output = " ".join(process.communicate()[0].split())
    if process.returncode == 0:
        return None
    return f"expected exit status 0 from a retry with a new approval, got {process.returncode}: {output}"


run_scenario(check_retry)
