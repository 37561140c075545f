"""A node whose bitcoind gets no blocks must still settle its forwards upstream, or the sender closes the channel.

The next peer claims one forward on the ledger, and lets a small one expire. With --control the bitcoind has no fault.
"""

import os

from ledger_faults import FaultyLedger
from onchain_harness import open_channels, run_check
from peer import PEER
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_until, process_until_idle, request_forward

EXPIRY_DISTANCE_BLOCKS = 20


def check_forwards(cluster, is_control):
    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    incoming, outgoing = open_channels(cluster, [0, 500_000_000])
    preimage, expiry = os.urandom(32), cluster.get_height() + EXPIRY_DISTANCE_BLOCKS
    # The first is trimmed, and so has no output whose timeout would release it.
    for amount_msat, htlc_preimage in (100_000, os.urandom(32)), (50_000_000, preimage):
        incoming_expiry = request_forward(incoming, outgoing, amount_msat, expiry, htlc_preimage)
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(outgoing)
    if not is_control:
        ledger.fix_tip(cluster.get_height())
    number = outgoing.get_latest_number(PEER)
    _, (htlc,) = outgoing.list_htlc_outputs(PEER, number)
    transactions = [outgoing.peer.signed_commitments[number].hex(), outgoing.build_htlc_claim(htlc, preimage)]
    cluster.call_ledger("simminetransactions", transactions)
    process_until(incoming, lambda: get_removal(incoming, 1), "the removal of the claimed forward", 60)
    process_until_idle(incoming)
    cluster.call_ledger("simmine", incoming_expiry - 6 - cluster.get_height())
    process_until(incoming, lambda: get_removal(incoming, 0), "the removal of the expired forward", 60)
    removals = [get_removal(incoming, htlc_id) for htlc_id in (0, 1)]
    return removals == ["fail", "fulfill"], "a failure and a fulfillment", removals


run_check(check_forwards)
