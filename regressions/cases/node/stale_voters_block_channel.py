"""With three stale voters, one failed forward stops its incoming channel.

--stopped: two voters are stopped instead, and only one bitcoind is down. The control has one fault less.
"""

import sys
import time

from checks import wait_until
from ledger_faults import FaultyLedger
from node_actions import fund_wallet, get_funding_spend
from onchain_harness import PEER, open_channels, run_check
from wire_channel import UPDATE_ADD, UPDATE_FAIL, prefix_u16_length
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward, send_fulfillment


def check_channel(cluster, is_control):
    names = ["witness0", "witness1", "device4"][: 2 if is_control else 3]
    stopped_names = names[1:] if "--stopped" in sys.argv else []
    ledgers = [FaultyLedger(cluster, name) for name in names if name not in stopped_names]
    cluster.start_node()
    fund_wallet(cluster)
    incoming, outgoing = open_channels(cluster, [0, 900_000_000])
    for index in range(2):
        expiry = request_forward(incoming, outgoing, 100_000_000, cluster.get_height() + 30, bytes([index]) * 32)
        outgoing.receive_update(UPDATE_ADD)
        process_until_idle(incoming)
    for ledger in ledgers:
        ledger.is_warming_up = True
    for name in stopped_names:
        cluster.kill_participant(name)

    def count_stale_voters():
        return sum(voter["ledger_height"] is None for voter in cluster.call_node("get_info")["health"]["voters"])

    wait_until(lambda: count_stale_voters() == len(names), "stale views", 120)

    outgoing.send_message(UPDATE_FAIL, outgoing.channel_id, bytes(8), prefix_u16_length(b"\x20\x02"))
    outgoing.peer.parties[PEER].updates.append({"fail": 0})
    outgoing.commit_updates()
    process_until_idle(outgoing)
    process_messages(incoming, 2)
    send_fulfillment(outgoing, 1, b"\1" * 32)
    outgoing.commit_updates()
    process_until_idle(outgoing)
    for _ in range(20):
        if not get_removal(incoming, 1):
            process_messages(incoming, 1)
    process_until_idle(incoming)
    removals, status = [get_removal(incoming, index) for index in range(2)], cluster.get_status()
    while cluster.get_height() < expiry - 16:
        cluster.call_ledger("simmine", 1)
        process_messages(incoming, 0.1)
    time.sleep(3)
    is_closed = bool(get_funding_spend(incoming))
    return (
        removals[1] == "fulfill" and not is_closed,
        "the paid forward is fulfilled upstream, and the channel stays open",
        f"removals {removals} after 20 s, with can_forward {status['can_forward']}, problems {status['problems']}, "
        f"update_margin {status['update_margin']}; force closed {is_closed}",
    )


run_check(check_channel)
