"""Three overlapping `pay` commands above the remaining daily limit stall their channel until it is force closed.

Each refused HTLC is replaced by a probe, and a channel admits two live probes. The commands start START_INTERVAL_S
apart, and the honest peer fails each probe FAILURE_DELAY_S after it is irrevocable.
--control: the three payments fit the limit.
--fast-peer: the peer fails each probe after 0.3 s.
"""

import os
import select
import sys
import time
from contextlib import ExitStack, suppress

from checks import CheckError, require_true
from node_actions import PUSH_MSAT, fund_wallet, start_command
from node_harness import poll_until, run_scenario, send_failure
from peer import NODE, PEER
from taproot import hash_bytes
from wire_channel import COMMITMENT_SIGNED
from wire_htlcs import send_fulfillment
from wire_setup import get_summary, open_ready_channel

START_INTERVAL_S, FAILURE_DELAY_S = (0.1, 0.3) if "--fast-peer" in sys.argv else (0.5, 2)


def serve_channel(channel, preimages, commit_times_s):
    """Handles at most one message, and fulfills or fails the node's irrevocable HTLCs."""
    if select.select([channel.socket], [], [], 0.01)[0]:
        message_type, body = channel.receive_message()
        channel.apply_message(message_type, body)
        if message_type == COMMITMENT_SIGNED:
            channel.send_revocation()
    parties = channel.peer.parties
    committed_count = min(party.commitments[party.revoked_count][NODE] for party in parties)
    commit_times_s.extend([time.monotonic()] * (committed_count - len(commit_times_s)))
    for htlc_id in range(len(parties[PEER].updates), committed_count):
        if preimage := preimages.get(parties[NODE].updates[htlc_id]["add"]["payment_hash"]):
            send_fulfillment(channel, htlc_id, preimage)
        elif time.monotonic() >= commit_times_s[htlc_id] + FAILURE_DELAY_S:
            send_failure(channel, htlc_id)
        else:
            break
    if channel.peer.is_commitment_due(NODE):
        channel.send_commitment()


def pay_peer(channel, amounts_msat, commit_times_s):
    """Runs one `pay` for each amount, and returns the exit statuses. Raises CheckError if the node disconnects."""
    preimages, processes, start_time_s = {}, [], time.monotonic()
    with ExitStack() as commands:
        while time.monotonic() < start_time_s + 60:
            if len(processes) == len(amounts_msat):
                if all(process.poll() is not None for process in processes):
                    break
            elif time.monotonic() >= start_time_s + len(processes) * START_INTERVAL_S:
                preimage = os.urandom(32)
                preimages[hash_bytes(preimage)] = preimage
                terms = ("--payment-hash", hash_bytes(preimage).hex(), "--amount-msat", amounts_msat[len(processes)])
                command = start_command(channel.cluster, "pay", "--peer-id", channel.node_id.hex(), *terms)
                processes.append(commands.enter_context(command))
            serve_channel(channel, preimages, commit_times_s)
        return [process.poll() for process in processes]


def reconnect_peer(channel):
    """Returns whether the channel becomes usable on a new connection."""
    with suppress(CheckError, OSError):
        channel.reestablish_channel()
    return poll_until(lambda: get_summary(channel)["is_usable"], 3)


def check_refused_payment(cluster, is_control):
    fund_wallet(cluster)
    cluster.amend_limits("daily_spending_limit_sat=100000")
    channel, commit_times_s = open_ready_channel(cluster, PUSH_MSAT), []
    require_true(pay_peer(channel, [60_000_000], commit_times_s) == [0], "the first payment failed")
    try:
        exit_statuses = pay_peer(channel, [10_000_000 if is_control else 60_000_000] * 3, commit_times_s)
    except (CheckError, ConnectionError) as error:
        message = str(error)
    else:
        require_true(exit_statuses == [0 if is_control else 1] * 3, f"pay has exit statuses {exit_statuses}")
        require_true(pay_peer(channel, [1_000_000], commit_times_s) == [0], "the last payment failed")
        return None
    if any(reconnect_peer(channel) for _ in range(4)):
        return None
    cluster.restart_node()
    if any(reconnect_peer(channel) for _ in range(4)):
        return None
    cluster.mine_and_wait(90)
    poll_until(lambda: get_summary(channel)["close_reason"], 10)
    return (
        f"expected three refused payments and a usable channel, got '{message}', no usable channel after 8 "
        "reconnections "
        f"and a restart, and 90 blocks later close_reason '{get_summary(channel)['close_reason']}'"
    )


run_scenario(check_refused_payment)
