"""After a restart of the gateway, an HTLC that SettlePayment has not named counts as a part of a payment.

The caller accepts the first HTLC, and intends to fail the second, which repeats its hash.
--control: the gateway does not restart.
"""

import time

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        accepted, duplicate = GatewayChannel(cluster), GatewayChannel(cluster)
        expiry = cluster.get_height() + 60
        for channel in (accepted, duplicate):
            channel.commit_updates(PEER, build_addition(100_000_000, expiry))
        time.sleep(2)
        if not IS_CONTROL:
            gateway.kill_process()
            cluster.start_gateway()
        require_true(cluster.gateway.settle_payment((accepted, 0)) == "OK", "the payment was refused")
        accepted.commit_updates(NODE, build_fulfillment(0))
        is_recorded = bool(duplicate.call_slot("GetChannel").htlcs[0].recorded_preimage)
        # The second peer stays offline, so the caller cannot fail its HTLC.
        cluster.mine_blocks(expiry - 20 - cluster.get_height())
        cluster.mine_slowly(19)
        is_closed = bool(get_funding_spend(duplicate))
        actual = f"preimage recorded for the second HTLC {is_recorded}, its channel closed {is_closed}"
        return not (is_recorded or is_closed), "no record and no close", actual


run_check(check_parts)
