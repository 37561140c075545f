"""One close must lose at most `max_dust_exposure_sat` to trimmed HTLCs.

The peer of the only channel has trimmed incoming HTLCs forwarded to itself, and settles those forwards.
It then has untrimmed incoming HTLCs forwarded as trimmed ones, and broadcasts its newest commitment.

The control leaves out the second group.
"""

import os

from case_result import IS_CONTROL, run_check
from gateway_channel import GatewayChannel
from peer import NODE, PEER, build_addition, build_fulfillment
from policy_harness import build_route_change, capture_refusal, run_gateway_cluster
from taproot import build_taproot_script

BALANCE_SAT, DUST_LIMIT_SAT, HTLC_COUNT = 500_000, 1_000, 25
FORWARD_MSAT = (DUST_LIMIT_SAT - 1) * 1000


def forward_group(channel, first_id, incoming_msat):
    """Forwards HTLC_COUNT HTLCs of `incoming_msat` as HTLCs of FORWARD_MSAT, and returns the preimages by id."""
    expiry, slot = channel.cluster.get_height() + 200, channel.slot
    preimages = {htlc_id: os.urandom(32) for htlc_id in range(first_id, first_id + HTLC_COUNT)}
    channel.commit_updates(PEER, *(build_addition(incoming_msat, expiry + 40, value) for value in preimages.values()))
    changes = [build_route_change(htlc_id, slot, htlc_id, FORWARD_MSAT, expiry) for htlc_id in preimages]
    channel.call_slot("UpdateRoutes", changes=changes)
    offers = (
        build_addition(FORWARD_MSAT, expiry, value, ticket=htlc_id, source_slot=slot, source_htlc_id=htlc_id)
        for htlc_id, value in preimages.items()
    )
    channel.commit_updates(NODE, *offers)
    return preimages


def check_dust_loss():
    with run_gateway_cluster() as cluster:
        limit_sat = cluster.call_gateway("GetPolicy").limits.max_dust_exposure_sat
        channel = GatewayChannel(cluster, push_msat=BALANCE_SAT * 1000, dust_limit_sat=DUST_LIMIT_SAT)
        preimages, peer, refusal = forward_group(channel, 0, FORWARD_MSAT), channel.peer, None
        channel.commit_updates(PEER, *(build_fulfillment(*item) for item in preimages.items()))
        if not IS_CONTROL:
            _, refusal = capture_refusal(forward_group, channel, HTLC_COUNT, DUST_LIMIT_SAT * 1000)
        number = max(peer.signed_commitments)
        commitment = peer.build_commitment(PEER, number)[0]
        channel.broadcast_commitment(PEER, number, peer.signed_commitments[number])
        cluster.mine_blocks(3)
        if not channel.call_slot("GetChannel").closing_transaction:
            raise RuntimeError("the peer's commitment did not confirm")
        # The peer reveals no preimage of an untrimmed HTLC, so `to_remote` is our only output.
        script = build_taproot_script(peer.parties[NODE].keys["payment_basepoint"])
        lost_sat = BALANCE_SAT - sum(value for value, other in commitment.outputs if other == script)
        return lost_sat <= limit_sat, f"a loss of at most {limit_sat} sat", f"{lost_sat} sat; refusal: {refusal}"


run_check(check_dust_loss)
