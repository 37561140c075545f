"""After a failover, the gateway claims a part of a payment that it had refused.

The second part expires too soon, so the payment is refused. The first part's peer is offline, so the caller
cannot fail it. The sender then pays the whole invoice again, with one HTLC.
--control: no failover.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        offline, online = GatewayChannel(cluster), GatewayChannel(cluster)
        expiry = cluster.get_height() + 40
        offline.commit_updates(PEER, build_addition(100_000_000, expiry))
        online.commit_updates(PEER, build_addition(100_000_000, cluster.get_height() + 15))
        offline.call_slot("RequestAllowance", htlc_id=0)
        status = gateway.settle_payment((offline, 0), (online, 0))
        require_true(status == "FAILED_PRECONDITION", f"expected a refusal, got {status}")
        online.commit_updates(NODE, {"fail": 0})
        if not IS_CONTROL:
            gateway.kill_process()
            gateway = cluster.start_gateway(cluster.copy_node_directory("standby"))
        online.commit_updates(PEER, build_addition(200_000_000, cluster.get_height() + 200))
        require_true(gateway.settle_payment((online, 1)) == "OK", "the payment was refused")
        online.commit_updates(NODE, build_fulfillment(1))
        repeated_status = gateway.settle_payment((offline, 0), (online, 0))
        is_recorded = bool(offline.call_slot("GetChannel").htlcs[0].recorded_preimage)
        cluster.mine_blocks(expiry - 20 - cluster.get_height())
        cluster.mine_slowly(19)
        is_closed = bool(get_funding_spend(offline))
        actual = f"preimage recorded for the refused payment's part {is_recorded}, its channel closed {is_closed}"
        is_correct = not (is_recorded or is_closed) and repeated_status == "FAILED_PRECONDITION"
        return is_correct, "no record, no close and a refusal", f"{actual}, SettlePayment {repeated_status}"


run_check(check_parts)
