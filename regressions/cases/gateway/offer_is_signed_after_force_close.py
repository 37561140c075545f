"""After ForceClose, the gateway must sign no new offer, which would lock its amount until the close is resolved.

The control omits ForceClose.
"""

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster


def check_offer():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=500000")
        channel = GatewayChannel(cluster, push_msat=400_000_000)
        if not IS_CONTROL:
            channel.call_slot("ForceClose")
        request = channel.build_answer(build_offer(cluster, 7_000_000))["counterparty_commitment"]
        status = gateway.call_once("SignCounterpartyCommitment", slot=channel.slot, **request)[0]
        actual = (status, len(channel.call_slot("GetChannel").htlcs))
        expected = ("OK", 1) if IS_CONTROL else ("ABORTED", 0)
        return actual == expected, f"the status and HTLC count {expected}", actual


run_check(check_offer)
