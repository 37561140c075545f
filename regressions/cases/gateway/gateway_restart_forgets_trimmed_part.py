"""After a restart of the gateway, SettlePayment with a trimmed part records nothing for the other part.

--control: the gateway does not restart.
"""

from checks import require_true
from gateway_channel import GatewayChannel
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import PEER, build_addition


def check_parts():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        channels = [GatewayChannel(cluster) for _ in range(2)]
        for channel, amount_msat in zip(channels, (100_000, 100_000_000), strict=True):
            channel.commit_updates(PEER, build_addition(amount_msat, cluster.get_height() + 200))
            channel.call_slot("RequestAllowance", htlc_id=0)
        if not IS_CONTROL:
            gateway.kill_process()
            cluster.start_gateway()
        require_true(
            cluster.gateway.settle_payment(*((channel, 0) for channel in channels)) == "OK", "the payment was refused"
        )
        recorded = [bool(channel.call_slot("GetChannel").htlcs[0].recorded_preimage) for channel in channels]
        return all(recorded), "recorded preimages [True, True]", recorded


run_check(check_parts)
