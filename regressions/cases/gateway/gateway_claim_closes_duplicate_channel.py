"""A claim on the ledger must not close another channel, whose HTLC has that hash and was never accepted.

With --control the accepted HTLC is fulfilled in its channel.
"""

import time

from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        accepted, duplicate = GatewayChannel(cluster), GatewayChannel(cluster)
        expiry = cluster.get_height() + 60
        for channel in (accepted, duplicate):
            channel.commit_updates(PEER, build_addition(100_000_000, expiry))
        time.sleep(2)
        accepted.call_slot("RequestAllowance", htlc_id=0)
        accepted.call_slot("RecordPreimage", htlc_id=0, preimage=bytes(32))
        if IS_CONTROL:
            accepted.commit_updates(NODE, build_fulfillment(0))
        else:
            accepted.call_slot("ForceClose")
        cluster.mine_slowly(4)
        cluster.mine_blocks(expiry - 20 - cluster.get_height())
        cluster.mine_slowly(19)
        is_closed = bool(get_funding_spend(duplicate))
        return not is_closed, "no close of the second channel", f"{is_closed=}"


run_check(check_parts)
