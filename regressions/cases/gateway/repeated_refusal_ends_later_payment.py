"""A repeated SettlePayment for a refused attempt ends a later payment, whose second part is then never claimed.

Two attempts are refused, the first before any part has passed. A part of each stays because its peer is offline. Both
parts of the last attempt pass. The caller repeats the refused calls, fulfills one part, and crashes with the gateway.
--control: the refused calls are not repeated.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        expiring, offline, small, large = (GatewayChannel(cluster) for _ in range(4))

        def settle_refused_attempts():
            return [gateway.settle_payment((expiring, 0)), gateway.settle_payment((offline, 0), (small, 0))]

        height = cluster.get_height()
        expiring.commit_updates(PEER, build_addition(100_000_000, height + 15))
        offline.commit_updates(PEER, build_addition(100_000_000, height + 200))
        small.commit_updates(PEER, build_addition(100_000_000, height + 15))
        statuses = settle_refused_attempts()
        require_true(statuses == ["FAILED_PRECONDITION"] * 2, f"refused attempts: {statuses}")
        small.commit_updates(NODE, {"fail": 0})
        small.commit_updates(PEER, build_addition(10_000_000, height + 40))
        large.commit_updates(PEER, build_addition(190_000_000, height + 40))
        require_true(gateway.settle_payment((small, 1), (large, 0)) == "OK", "the payment was refused")
        if not IS_CONTROL:
            statuses = settle_refused_attempts()
            require_true(statuses == ["FAILED_PRECONDITION"] * 2, f"repeated calls: {statuses}")
        small.commit_updates(NODE, build_fulfillment(1))
        is_recorded = bool(large.call_slot("GetChannel").htlcs[0].recorded_preimage)
        status = gateway.settle_payment((small, 1), (large, 0))
        gateway.kill_process()
        cluster.mine_blocks(20)
        cluster.mine_slowly(20)
        is_closed = bool(get_funding_spend(large))
        actual = f"preimage recorded {is_recorded}, SettlePayment {status}, closed before the expiry {is_closed}"
        return is_recorded and is_closed and status == "OK", "a record and a close for the 190,000 sat part", actual


run_check(check_parts)
