"""After a gateway's restart, a paid part that is still live makes the gateway claim a part of a refused attempt.

The fulfillment of a one-part payment is signed, and its peer goes offline. The gateway restarts. A second attempt with
that hash has a part that passes and one that is refused. The first peer then returns. The caller fulfills nothing more.
--control: no restart.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        cluster.start_gateway()
        paid, passed, refused = (GatewayChannel(cluster) for _ in range(3))
        height = cluster.get_height()

        def settle_payment(*channels, htlc_id=0):
            return cluster.gateway.settle_payment(*((channel, htlc_id) for channel in channels))

        paid.commit_updates(PEER, build_addition(200_000_000, height + 200))
        require_true(settle_payment(paid) == "OK", "the first payment was refused")
        paid.send_commitment(build_fulfillment(0))
        if not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.start_gateway()
        passed.commit_updates(PEER, build_addition(100_000_000, height + 40))
        refused.commit_updates(PEER, build_addition(100_000_000, height + 15))
        status = settle_payment(passed, refused)
        require_true(status == "FAILED_PRECONDITION", f"expected a refusal, got {status}")
        refused.commit_updates(NODE, {"fail": 0})
        status = settle_payment(passed, refused)
        paid.finish_exchange()
        is_recorded = bool(passed.call_slot("GetChannel").htlcs[0].recorded_preimage)
        cluster.mine_blocks(20)
        cluster.mine_slowly(19)
        actual, expected = (status, is_recorded, bool(get_funding_spend(passed))), ("FAILED_PRECONDITION", False, False)
        return actual == expected, f"(repeated verdict, record, close) of the passed part {expected}", actual


run_check(check_parts)
