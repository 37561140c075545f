"""A restarted node must fulfill a forward upstream with the preimage that the voters have recorded.

The upstream peer is offline when update_fulfill_htlc arrives, and the next peer disconnects
before it signs that update. The node stops cleanly 5 s later, and starts with its data. The upstream peer returns
and answers each message. No close of the outgoing channel confirms.
--confirming: the close and the timeout of the outgoing channel confirm.
--control: the node keeps running.
"""

import sys
import time

from checks import CheckError
from node_actions import PUSH_MSAT, fund_wallet, get_funding_spend, suspend_confirmations
from node_harness import poll_until, run_scenario
from wire_channel import UPDATE_ADD
from wire_htlcs import get_removal, process_messages, process_until_idle, request_forward, send_fulfillment
from wire_setup import open_ready_channel


def check_fulfillment(cluster, is_control):
    fund_wallet(cluster)
    incoming, outgoing = open_ready_channel(cluster), open_ready_channel(cluster, PUSH_MSAT)
    incoming_expiry = request_forward(incoming, outgoing, 50_000_000, cluster.get_height() + 25)
    outgoing.receive_update(UPDATE_ADD)
    process_until_idle(outgoing)
    incoming.socket.close()
    send_fulfillment(outgoing, 0)
    outgoing.check_connection()
    outgoing.socket.close()
    # The node records an unsettled preimage after 0.5 s.
    time.sleep(5)
    if not is_control:
        cluster.stop_last_process()
        cluster.start_node()
    incoming.reestablish_channel()

    def has_outcome():
        process_messages(incoming, 0.1)
        return get_removal(incoming, 0) or get_funding_spend(incoming)

    if poll_until(has_outcome, 20) and get_removal(incoming, 0) == "fulfill":
        return None
    if "--confirming" not in sys.argv:
        suspend_confirmations(cluster)
    cluster.mine_and_wait(25)
    try:
        while not poll_until(has_outcome, 1) and cluster.get_height() < incoming_expiry:
            cluster.mine_and_wait(1)
    except CheckError as error:
        print(error)
    return (
        "expected update_fulfill_htlc within 20 s of the reconnection, got none; "
        f"{incoming_expiry - cluster.get_height()} blocks before the expiry, the removal is {get_removal(incoming, 0)} "
        f"and the incoming channel is {'force closed' if get_funding_spend(incoming) else 'open'}"
    )


run_scenario(check_fulfillment)
