"""An offer after CreateClosingNonce must be refused, also in a call that has `dropped_tickets`.

The control makes the same offer in the next commitment.
"""

from gateway_channel import GatewayChannel, build_offer
from gateway_harness import IS_CONTROL, run_check, run_gateway_cluster
from peer import NODE


def check_offer():
    with run_gateway_cluster() as cluster:
        gateway = cluster.start_gateway()
        cluster.amend_limits("daily_spending_limit_sat=500000")
        channel = GatewayChannel(cluster, NODE)
        channel.send_commitment(build_offer(cluster, 5_000_000))
        channel.call_slot("CreateClosingNonce")
        if IS_CONTROL:
            channel.finish_exchange()
        request = {"commitment_number": 2} if IS_CONTROL else {"commitment_number": 1, "dropped_tickets": [0]}
        request |= {"updates": [build_offer(cluster, 5_000_000, 1)], "counterparty_nonce": channel.peer.renew_nonce()}
        status, _ = gateway.call_once("SignCounterpartyCommitment", slot=channel.slot, **request)
        return status in ("FAILED_PRECONDITION", "INVALID_ARGUMENT"), "a refusal", status


run_check(check_offer)
