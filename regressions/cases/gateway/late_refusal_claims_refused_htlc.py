"""A refusal after a fulfillment makes the gateway record the preimage for the refused HTLC, and close its channel.

A one-part payment is settled, and its fulfillment is signed. Before the peer answers, a second HTLC with
that hash is refused on another channel. The caller fulfills nothing after that refusal. A part of an earlier,
refused attempt also remains, because its peer is offline.
--control: the first peer answers before the refusal.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from node_harness import poll_until
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        offline, paying, duplicate = (GatewayChannel(cluster) for _ in range(3))
        height = cluster.get_height()

        def require_verdict(expected, *parts):
            status = gateway.settle_payment(*parts)
            require_true(status == expected, f"expected {expected}, got {status}")

        def has_record(channel):
            return any(htlc.recorded_preimage for htlc in channel.call_slot("GetChannel").htlcs)

        offline.commit_updates(PEER, build_addition(100_000_000, height + 40))
        paying.commit_updates(PEER, build_addition(100_000_000, height + 15))
        require_verdict("FAILED_PRECONDITION", (offline, 0), (paying, 0))
        paying.commit_updates(NODE, {"fail": 0})
        paying.commit_updates(PEER, build_addition(200_000_000, height + 200))
        require_verdict("OK", (paying, 1))
        paying.send_commitment(build_fulfillment(1))
        if IS_CONTROL:
            paying.finish_exchange()
        duplicate.commit_updates(PEER, build_addition(50_000_000, height + 15))
        require_verdict("FAILED_PRECONDITION", (duplicate, 0))
        paying.finish_exchange()
        results = {"duplicate recorded": has_record(duplicate), "earlier part recorded": has_record(offline)}
        cluster.mine_blocks(1)
        results["duplicate's channel closed"] = poll_until(lambda: get_funding_spend(duplicate), 8)
        cluster.mine_blocks(19)
        cluster.mine_slowly(19)
        results["earlier part's channel closed"] = bool(get_funding_spend(offline))
        return not any(results.values()), "no record and no close", results


run_check(check_parts)
