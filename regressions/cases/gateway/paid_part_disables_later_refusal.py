"""A paid part that is still live keeps a refusal from ending a later attempt, whose passed part is then claimed.

The caller settles a one-part payment whose peer is offline, and the gateway restarts. A second attempt
has a part that passes and one that is refused. The former's peer is offline too. A third attempt is fulfilled.
--control: no restart.
--repeat: no restart, but the caller repeats SettlePayment for the paid part.
"""

import sys

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        paid, passed, online = (GatewayChannel(cluster) for _ in range(3))
        height = cluster.get_height()

        def settle_payment(*channels, htlc_id=0):
            return cluster.gateway.settle_payment(*((channel, htlc_id) for channel in channels))

        paid.commit_updates(PEER, build_addition(200_000_000, height + 200))
        require_true(settle_payment(paid) == "OK", "the first payment was refused")
        if "--repeat" in sys.argv:
            require_true(settle_payment(paid) == "OK", "the repeated call was refused")
        elif not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.start_gateway()
        passed.commit_updates(PEER, build_addition(100_000_000, height + 40))
        online.commit_updates(PEER, build_addition(100_000_000, height + 15))
        status = settle_payment(passed, online)
        require_true(status == "FAILED_PRECONDITION", f"expected a refusal, got {status}")
        online.commit_updates(NODE, {"fail": 0})
        status = settle_payment(passed, online)
        online.commit_updates(PEER, build_addition(200_000_000, height + 200))
        require_true(settle_payment(online, htlc_id=1) == "OK", "the third attempt was refused")
        online.commit_updates(NODE, build_fulfillment(1))
        is_recorded = bool(passed.call_slot("GetChannel").htlcs[0].recorded_preimage)
        cluster.mine_blocks(20)
        cluster.mine_slowly(19)
        actual, expected = (status, is_recorded, bool(get_funding_spend(passed))), ("FAILED_PRECONDITION", False, False)
        return actual == expected, f"(repeated verdict, record, close) of the passed part {expected}", actual


run_check(check_parts)
