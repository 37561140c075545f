"""Trimmed HTLCs that only a replaced, unrevoked commitment has must count against `max_dust_exposure_sat`.

The peer offers two groups of trimmed HTLCs. The node forwards the first, and settles it only in the second
version of a commitment. It then forwards the second group, and the peer broadcasts the first version.

The control settles the first group in the first version.
"""

import os

from case_result import IS_CONTROL, run_check
from gateway_channel import GatewayChannel
from peer import NODE, PEER, build_addition, build_fulfillment
from policy_harness import build_route_change, capture_refusal, run_gateway_cluster
from taproot import build_taproot_script

BALANCE_SAT, DUST_LIMIT_SAT, HTLC_COUNT = 500_000, 1_000, 25
AMOUNT_MSAT = (DUST_LIMIT_SAT - 1) * 1000
PROBE_PAYMENT_HASH = b"lnquorum probe without preimage."


def pay_forwards(incoming, outgoing, preimages, expiry):
    """Forwards the incoming HTLCs of `preimages`, a map from HTLC id, and has the outgoing peer settle them."""
    changes = [build_route_change(htlc_id, outgoing.slot, htlc_id, AMOUNT_MSAT, expiry) for htlc_id in preimages]
    incoming.call_slot("UpdateRoutes", changes=changes)
    offers = (
        build_addition(AMOUNT_MSAT, expiry, value, ticket=htlc_id, source_slot=incoming.slot, source_htlc_id=htlc_id)
        for htlc_id, value in preimages.items()
    )
    outgoing.commit_updates(NODE, *offers)
    outgoing.commit_updates(PEER, *(build_fulfillment(*item) for item in preimages.items()))


def settle_in_replacement(channel, settlements, expiry):
    """Signs a commitment with a probe, replaces it with one that has `settlements`, and returns the first version."""
    peer = channel.peer
    probe = {"amount_msat": 1, "payment_hash": PROBE_PAYMENT_HASH, "cltv_expiry": expiry, "backing": {"kind": "PROBE"}}
    first, second = (settlements, []) if IS_CONTROL else ([], settlements)
    number = channel.send_commitment(*first, {"add": probe})
    first_version = peer.build_commitment(PEER, number)[0], peer.signed_commitments[number]
    peer.parties[NODE].updates[-1:] = second
    peer.parties[PEER].commitments.pop()
    peer.append_commitment(PEER)
    peer.renew_nonce()
    channel.obtain_signatures(number, second, dropped_tickets=[0])
    channel.finish_exchange()
    return first_version


def check_dust_loss():
    with run_gateway_cluster() as cluster:
        limit_sat = cluster.call_gateway("GetPolicy").limits.max_dust_exposure_sat
        incoming = GatewayChannel(cluster, push_msat=BALANCE_SAT * 1000, dust_limit_sat=DUST_LIMIT_SAT)
        outgoing = GatewayChannel(cluster, push_msat=BALANCE_SAT * 1000)
        expiry, preimages = cluster.get_height() + 200, [(index, os.urandom(32)) for index in range(2 * HTLC_COUNT)]
        incoming.commit_updates(PEER, *(build_addition(AMOUNT_MSAT, expiry + 40, value) for _, value in preimages))
        pay_forwards(incoming, outgoing, dict(preimages[:HTLC_COUNT]), expiry)
        settlements = [build_fulfillment(*item) for item in preimages[:HTLC_COUNT]]
        commitment, transaction = settle_in_replacement(incoming, settlements, expiry)
        _, refusal = capture_refusal(pay_forwards, incoming, outgoing, dict(preimages[HTLC_COUNT:]), expiry)
        cluster.broadcast_with_anchor_spend(transaction, commitment.compute_txid())
        cluster.mine_blocks(3)
        state = incoming.call_slot("GetChannel")
        if (
            not state.closing_transaction
            or state.counterparty_revoked_count != state.next_counterparty_commitment_number - 1
        ):
            raise RuntimeError("the first version did not confirm as an unrevoked commitment")
        script = build_taproot_script(incoming.peer.parties[NODE].keys["payment_basepoint"])
        kept_sat = sum(value for value, other in commitment.outputs if other == script)
        lost_sat = 2 * BALANCE_SAT - kept_sat - outgoing.call_slot("GetChannel").holder_balance_msat // 1000
        return lost_sat <= limit_sat, f"a loss of at most {limit_sat} sat", f"{lost_sat} sat; refusal: {refusal}"


run_check(check_dust_loss)
