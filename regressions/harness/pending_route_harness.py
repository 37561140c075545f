"""A route that only witness1 has, and the watchtower's reaction when that voter returns."""

import os
import shutil
import signal
import struct
import time

from checks import require_true, wait_until
from node_actions import get_funding_spend
from node_harness import poll_until
from peer import build_addition
from receipt_harness import read_files
from wire_htlcs import expect_removal, process_messages, process_until_idle

OTHER_VOTERS = [f"device{index}" for index in range(5)] + ["witness0"]
AMOUNT_MSAT = 50_000_000


def leave_pending_route(cluster, incoming, outgoing, expiry):
    """Kills the node and all voters while only witness1 has the route, and deletes the node's step log."""
    route_bytes = struct.pack("<QI", AMOUNT_MSAT, expiry)

    def has_route(name):
        return route_bytes in read_files(cluster.directory / name / "data")

    # A failed HTLC first, so that the node owns the channel's steps and has its next point.
    incoming.send_update(build_addition(1_000, expiry + 40))
    incoming.commit_updates()
    # The channel is also idle between the step that commits the HTLC and the one that fails it.
    expect_removal(incoming, 0, "fail")
    process_until_idle(incoming)
    incoming.add_forward(build_addition(AMOUNT_MSAT, expiry + 40), outgoing, AMOUNT_MSAT, expiry)
    for name in OTHER_VOTERS:
        os.kill(cluster.initial_pids[name], signal.SIGSTOP)
    # The step that holds this commitment also routes its HTLC.
    incoming.send_commitment()
    wait_until(lambda: has_route("witness1"), "the route on witness1")
    time.sleep(0.5)
    for name in ["node", "witness1", *OTHER_VOTERS]:
        cluster.kill_participant(name)
    require_true(not any(map(has_route, OTHER_VOTERS)), "expected the route only on witness1")
    shutil.rmtree(cluster.node_directory / "data/client")


def check_outgoing_channel(cluster, outgoing, expiry):
    """Lets the node run until after `expiry`, and then has a watchtower read witness1."""
    wait_until(lambda: cluster.call_node("get_info")["htlc_refusal"] is None, "a node that accepts HTLCs")
    outgoing.reestablish_channel()
    process_messages(outgoing, 5)
    while cluster.get_height() < expiry + 5:
        cluster.call_ledger("simmine", 5)
        process_messages(outgoing, 0.7)
    # A running node would race the watchtower to cancel the route's ticket.
    cluster.kill_participant("node")
    return check_watchtower(cluster, lambda: get_funding_spend(outgoing))


def check_watchtower(cluster, get_outgoing_spend):
    """Restarts witness1 and a watchtower, and stops two other voters so that each read includes witness1."""
    require_true(not get_outgoing_spend(), "the outgoing channel closed before witness1 returned")
    cluster.start_participant("witness1")
    cluster.wait_for_voters()
    for name in ["watchtower", "device4", "witness0"]:
        cluster.kill_participant(name)
    cluster.start_participant("watchtower")
    for _ in range(4):
        cluster.call_ledger("simmine", 1)
        if poll_until(get_outgoing_spend, 4):
            return False, "an open outgoing channel", "a force close of the outgoing channel, which never had an HTLC"
    return True, "an open outgoing channel", "an open outgoing channel"
