"""A node whose bitcoind lags must fail a forward that has expired at the voters' height, without an outgoing update.

--control: its bitcoind does not lag.
"""

import time

from checks import CheckError
from ledger_faults import FaultyLedger
from node_actions import fund_wallet
from onchain_harness import open_channels, run_check
from peer import NODE
from wire_htlcs import get_removal, process_messages, request_forward

LAG_BLOCKS, DISTANCE_BLOCKS, TIMEOUT_S = 24, 20, 30


def check_forward(cluster, is_control):
    ledger = FaultyLedger(cluster, "node")
    cluster.start_node()
    fund_wallet(cluster)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    height = cluster.get_height()
    if not is_control:
        ledger.fix_tip(height)
    cluster.mine_blocks(LAG_BLOCKS)
    # The node reads the voters' heights from its periodic polls.
    time.sleep(4)
    request_forward(incoming, outgoing, 100_000_000, height + DISTANCE_BLOCKS)
    updates, deadline_s = outgoing.peer.parties[NODE].updates, time.monotonic() + TIMEOUT_S
    while not get_removal(incoming, 0) and time.monotonic() < deadline_s:
        process_messages(incoming, 0.25)
    try:
        process_messages(outgoing, 2)
    except CheckError as error:
        return False, "an open outgoing channel", error
    actual = (get_removal(incoming, 0), sum("add" in update for update in updates))
    return actual == ("fail", 0), "the removal and the outgoing HTLC count ('fail', 0)", actual


run_check(check_forward)
