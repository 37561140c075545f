"""Runs `pay` against a wire peer that fulfills every part."""

from checks import wait_until
from node_actions import start_command
from peer import NODE, PEER
from taproot import hash_bytes
from wire_htlcs import process_messages, process_until_idle, send_fulfillment
from wire_setup import get_summary

AMOUNT_MSAT = 50_000_000


def build_terms(preimage):
    return "--payment-hash", hash_bytes(preimage).hex(), "--amount-msat", AMOUNT_MSAT


def approve_payment(cluster, preimage, *options):
    return cluster.approve_admin_operation("payment", *build_terms(preimage), *options)


def start_payment(channel, preimage, *options):
    wait_until(lambda: get_summary(channel)["is_usable"], "a usable channel")
    return start_command(channel.cluster, "pay", "--peer-id", channel.node_id.hex(), *build_terms(preimage), *options)


def fulfill_until_exit(channel, preimage, process):
    """Fulfills each HTLC on `channel` until `process` exits, and returns its exit status and output."""

    def fulfill_and_poll():
        process_messages(channel, 0.1)
        htlc_id = len(channel.peer.parties[PEER].updates)
        if htlc_id < len(channel.peer.parties[NODE].updates):
            process_until_idle(channel)
            send_fulfillment(channel, htlc_id, preimage)
            channel.send_commitment()
            process_until_idle(channel)
        return process.poll() is not None

    wait_until(fulfill_and_poll, "the exit of pay")
    return process.returncode, " ".join(process.communicate()[0].split())


def run_payment(channel, preimage, *options):
    with start_payment(channel, preimage, *options) as process:
        return fulfill_until_exit(channel, preimage, process)
