"""As `gateway/interleaved_refusal_loses_first_part`, after a paid, live part and a restart of the gateway.

--control: the refusal follows both calls.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from node_actions import get_funding_spend
from peer import NODE, PEER, build_addition, build_fulfillment


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        paid, unrelated, small, large = (GatewayChannel(cluster) for _ in range(4))
        height = cluster.get_height()
        paid.commit_updates(PEER, build_addition(5_000_000, height + 200))
        require_true(gateway.settle_payment((paid, 0)) == "OK", "the payment was refused")
        gateway.kill_process()
        gateway = cluster.start_gateway()
        unrelated.commit_updates(PEER, build_addition(1_000_000, height + 15))
        for channel, amount_msat in ((small, 10_000_000), (large, 190_000_000)):
            channel.commit_updates(PEER, build_addition(amount_msat, height + 40))
        for channel in (large, small, unrelated) if IS_CONTROL else (large, unrelated, small):
            status = gateway.wait_for_verdict("RequestAllowance", slot=channel.slot, htlc_id=0)
            require_true((status == "OK") == (channel is not unrelated), f"unexpected status {status}")
        require_true(gateway.settle_payment((small, 0), (large, 0)) == "OK", "the payment was refused")
        small.commit_updates(NODE, build_fulfillment(0))
        is_recorded = bool(large.call_slot("GetChannel").htlcs[0].recorded_preimage)
        gateway.kill_process()
        cluster.mine_blocks(20)
        cluster.mine_slowly(20)
        is_closed = bool(get_funding_spend(large))
        actual = f"preimage recorded {is_recorded}, closed before the expiry {is_closed}"
        return is_recorded and is_closed, "a record and a close for the 190,000 sat part", actual


run_check(check_parts)
