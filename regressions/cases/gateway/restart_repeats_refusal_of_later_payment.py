"""After a failover, a repeated SettlePayment for a refused part ends a later payment.

The part was refused before any other had passed. It stays because its peer is offline.
--control: no failover.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import PEER, build_addition


def check_parts():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        expiring, online = GatewayChannel(cluster), GatewayChannel(cluster)

        def settle_payment(channel):
            return cluster.gateway.settle_payment((channel, 0))

        height = cluster.get_height()
        expiring.commit_updates(PEER, build_addition(100_000_000, height + 15))
        require_true(settle_payment(expiring) == "FAILED_PRECONDITION", "the expiring part has passed")
        online.commit_updates(PEER, build_addition(200_000_000, height + 200))
        require_true(settle_payment(online) == "OK", "the later payment was refused")
        if not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.start_gateway(cluster.copy_node_directory("standby"))
        statuses, expected = (
            [settle_payment(channel) for channel in (expiring, online)],
            ["FAILED_PRECONDITION", "OK"],
        )
        return statuses == expected, expected, statuses


run_check(check_parts)
