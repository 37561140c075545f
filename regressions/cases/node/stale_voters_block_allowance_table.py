"""With three lagging voters, the expiry of one allowance stops new forwards on all channels.

--stopped: two voters are stopped instead, and only one witness lags. The control has one fault less.
"""

import sys
import time

from ledger_faults import FaultyLedger
from node_actions import fund_wallet
from onchain_harness import NODE, open_channels, run_check
from wire_channel import UPDATE_ADD
from wire_htlcs import (
    get_removal,
    process_messages,
    process_until_idle,
    request_forward,
    send_fulfillment,
)

LAG_BLOCKS = 7


def check_forward(cluster, is_control):
    names = ["witness0", "witness1", "device4"][: 2 if is_control else 3]
    stopped_names = names[1:] if "--stopped" in sys.argv else []
    ledgers = [FaultyLedger(cluster, name) for name in names if name not in stopped_names]
    cluster.start_node()
    fund_wallet(cluster)
    first_incoming, first_outgoing, incoming, outgoing = open_channels(cluster, [0, 900_000_000] * 2)
    # The sender never acknowledges its forward's settlement, so the allowance stays until it expires.
    request_forward(first_incoming, first_outgoing, 2_000_000, cluster.get_height() + 30)
    first_outgoing.receive_update(UPDATE_ADD)
    send_fulfillment(first_outgoing, 0)
    first_outgoing.commit_updates()
    process_until_idle(first_outgoing)
    cluster.mine_and_wait(70)
    for ledger in ledgers:
        ledger.fix_tip(cluster.get_height())
    for name in stopped_names:
        cluster.kill_participant(name)
    # The blocks are empty, because voters that lack a watchtower's confirmed fee confirm no allowance.
    for _ in range(LAG_BLOCKS):
        cluster.call_ledger("simminetransactions", [])
    time.sleep(4)
    request_forward(incoming, outgoing, 100_000_000, cluster.get_height() + 100)
    process_messages(outgoing, 20)
    process_messages(incoming, 1)
    # The probe of a replaced commitment has another amount.
    updates, status = outgoing.peer.parties[NODE].updates, cluster.get_status()
    is_offered = any(int(update["add"]["amount_msat"]) == 100_000_000 for update in updates if "add" in update)
    return (
        is_offered,
        "a forward on two other channels is offered",
        f"offered {is_offered} and removal {get_removal(incoming, 0)} after 20 s, "
        f"with can_forward {status['can_forward']}, "
        f"problems {status['problems']}, update_margin {status['update_margin']}",
    )


run_check(check_forward)
