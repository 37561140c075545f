"""After `max_dust_exposure_sat` was lowered, no later incoming HTLC may block the retransmission of a signed forward.

The amendment precedes the channels. With --control it raises the limit by 1 sat instead.
"""

import os

from case_result import IS_CONTROL, run_check
from gateway_channel import GatewayChannel
from peer import PEER, build_addition
from policy_harness import build_route_change, capture_refusal, run_gateway_cluster

AMOUNT_MSAT = 50_000_000


def check_retransmission():
    with run_gateway_cluster() as cluster:
        cluster.amend_limits(f"max_dust_exposure_sat={25_001 if IS_CONTROL else 24_999}")
        incoming = GatewayChannel(cluster, dust_limit_sat=1_000, htlc_minimum_msat=1_000)
        outgoing = GatewayChannel(cluster, push_msat=500_000_000)
        expiry, preimage = cluster.get_height() + 200, os.urandom(32)
        incoming.commit_updates(PEER, build_addition(AMOUNT_MSAT, expiry + 40, preimage))
        incoming.call_slot("UpdateRoutes", changes=[build_route_change(0, outgoing.slot, 0, AMOUNT_MSAT, expiry)])
        offer = build_addition(AMOUNT_MSAT, expiry, preimage, ticket=0, source_slot=incoming.slot, source_htlc_id=0)
        number = outgoing.send_commitment(offer)
        amounts_msat = [999_000] * 50 + [885_000_000]
        incoming.commit_updates(PEER, *(build_addition(amount, expiry + 40, os.urandom(32)) for amount in amounts_msat))
        outgoing.peer.renew_nonce()
        _, refusal = capture_refusal(outgoing.obtain_signatures, number, [offer])
        return refusal is None, "a signature for the peer's new nonce", refusal or "a signature"


run_check(check_retransmission)
