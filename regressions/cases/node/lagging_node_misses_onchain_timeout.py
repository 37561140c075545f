"""A node whose bitcoind gets no blocks does not fail back a larger forward that a watchtower has timed out.

With --control the bitcoind has no fault.
"""

import os
from contextlib import suppress

from checks import CheckError
from ledger_faults import FaultyLedger
from onchain_harness import open_channels, run_check
from peer import PEER
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_until, process_until_idle, request_forward

EXPIRY_DISTANCE_BLOCKS = 20
# The watchtower's grace period, its claim, and `confirmation_depth` fit into these.
RESOLUTION_BLOCKS = 14


def check_forward(cluster, is_control):
    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 500_000_000])
    expiry = cluster.get_height() + EXPIRY_DISTANCE_BLOCKS
    request_forward(incoming, outgoing, 50_000_000, expiry, os.urandom(32))
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    if not is_control:
        ledger.fix_tip(cluster.get_height())
    commitment = outgoing.peer.signed_commitments[outgoing.get_latest_number(PEER)]
    cluster.call_ledger("simminetransactions", [commitment.hex()])
    cluster.mine_blocks(expiry - cluster.get_height())
    cluster.mine_slowly(RESOLUTION_BLOCKS)
    with suppress(CheckError):
        process_until(incoming, lambda: get_removal(incoming, 0), "the failure of the timed-out forward", 30)
    return get_removal(incoming, 0) == "fail", "a failure", get_removal(incoming, 0)


run_check(check_forward)
