"""A route that only one voter has must not close the idle outgoing channel, after the incoming one has closed.

The gateway loses its step log, and the peer closes the incoming channel, which the caller does not read again.
--control: the incoming channel stays open.
"""

import os
import shutil
import signal
import struct
import threading
import time

from checks import wait_until
from gateway_channel import GatewayChannel
from onchain_harness import run_check
from peer import NODE, PEER, build_addition
from pending_route_harness import AMOUNT_MSAT, OTHER_VOTERS, check_watchtower
from receipt_harness import read_files


def check_channel(cluster, is_control):
    cluster.start_gateway()
    incoming, outgoing = GatewayChannel(cluster), GatewayChannel(cluster, NODE)
    expiry = cluster.get_height() + 40
    incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40))
    route = {"slot": outgoing.slot, "ticket": 0, "amount_msat": AMOUNT_MSAT, "cltv_expiry": expiry}
    changes = [{"route_htlc": {"htlc_id": 0, "route": route}}]
    for name in OTHER_VOTERS:
        os.kill(cluster.initial_pids[name], signal.SIGSTOP)
    call = cluster.stub.UpdateRoutes.future(cluster.build_request("UpdateRoutes", slot=incoming.slot, changes=changes))
    route_bytes = struct.pack("<QI", AMOUNT_MSAT, expiry)
    wait_until(lambda: route_bytes in read_files(cluster.directory / "witness1/data"), "the route on witness1")
    time.sleep(0.5)
    cluster.gateway.kill_process()
    call.cancel()
    for name in ["witness1", *OTHER_VOTERS]:
        cluster.kill_participant(name)
    shutil.rmtree(cluster.node_directory / "data/client")
    if not is_control:
        incoming.broadcast_commitment(PEER, 1, incoming.peer.signed_commitments[1])
    cluster.call_ledger("simmine", 3)

    # The gateway reads the close before it can make a step.
    threading.Timer(5, lambda: [cluster.start_participant(name) for name in OTHER_VOTERS]).start()
    cluster.start_gateway()
    outgoing.call_slot("GetChannel")
    time.sleep(5)
    cluster.call_ledger("simmine", expiry + 5 - cluster.get_height())
    outpoint = outgoing.peer.funding_txid[::-1].hex(), outgoing.peer.funding_index
    return check_watchtower(cluster, lambda: cluster.get_spend(*outpoint))


run_check(check_channel)
