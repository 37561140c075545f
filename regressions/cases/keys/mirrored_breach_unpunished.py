"""A watchtower must take all outputs of a revoked commitment of the peer, also if it equals one of ours.

The wallet funds a channel whose peer copies three of our basepoints and one per-commitment point.
A forward makes the balances equal, so both commitments 3 are one transaction. After the watchtowers
have read that state, a second forward returns most of the balance and revokes both. The node then
stops, and the peer's commitment 3 confirms before the watchtowers' next poll.

In the control, the peer uses its own basepoints and points.
"""

import os
import signal
import time
from unittest.mock import patch

import gateway_channel
from case_result import IS_CONTROL, run_check
from peer import NODE, PEER, Peer, build_addition, build_fulfillment
from policy_harness import build_route_change, capture_refusal, get_balance_sat, run_gateway_cluster
from taproot import decode_scalar

FUNDING_SAT, RETURNED_SAT, FEE_TOLERANCE_SAT, MIRRORED_NUMBER = 1_000_000, 480_000, 50_000, 3
COPIED_KEY_NAMES = ("revocation_basepoint", "payment_basepoint", "delayed_payment_basepoint")


class MirroringPeer(Peer):
    """Copies COPIED_KEY_NAMES, and the node's point and secret of commitment MIRRORED_NUMBER."""

    def set_node(self, keys, config, first_point, nonce):
        self.parties[PEER].keys |= {name: keys[name] for name in COPIED_KEY_NAMES}
        super().set_node(keys, config, first_point, nonce)

    def revoke_commitment(self):
        request = super().revoke_commitment()
        if request["commitment_number"] + 2 == MIRRORED_NUMBER:
            point = self.parties[NODE].points[MIRRORED_NUMBER]
            request["next_per_commitment_point"] = self.parties[PEER].points[MIRRORED_NUMBER] = point
        return request

    def verify_revocation(self, secret, next_point, nonce):
        if self.parties[NODE].revoked_count == MIRRORED_NUMBER:
            self.secrets[MIRRORED_NUMBER] = decode_scalar(secret)
        super().verify_revocation(secret, next_point, nonce)


def forward_payment(incoming, outgoing, amount_sat):
    amount_msat, preimage, expiry = amount_sat * 1000, os.urandom(32), incoming.cluster.get_height() + 200
    incoming.commit_updates(PEER, build_addition(amount_msat, expiry + 50, preimage))
    incoming.call_slot("UpdateRoutes", changes=[build_route_change(0, outgoing.slot, 0, amount_msat, expiry)])
    backing = {"ticket": 0, "source_slot": incoming.slot, "source_htlc_id": 0}
    outgoing.commit_updates(NODE, build_addition(amount_msat, expiry, preimage, **backing))
    for channel in (outgoing, incoming):
        channel.commit_updates(PEER if channel is outgoing else NODE, build_fulfillment(0, preimage))


def run_breach(cluster):
    """Returns our last balance in the breached channel and the wallet's gain from it, both in sat."""
    other = gateway_channel.GatewayChannel(cluster, funding_sat=2_000_000, push_msat=500_000_000)
    with patch.object(gateway_channel, "Peer", Peer if IS_CONTROL else MirroringPeer):
        channel = gateway_channel.GatewayChannel(cluster, funder=NODE, funding_sat=FUNDING_SAT)
    # An empty commitment of ours makes our point 3 known before the peer must send its own.
    channel.commit_updates(PEER)
    forward_payment(other, channel, FUNDING_SAT // 2)
    channel.commit_updates(NODE)
    cluster.mine_blocks(1)
    forward_payment(channel, other, RETURNED_SAT)
    balance_sat = channel.call_slot("GetChannel").holder_balance_msat // 1000
    initial_sat = get_balance_sat(cluster, channel.wallet_script)
    cluster.stop_last_process(signal.SIGKILL)
    channel.broadcast_commitment(PEER, MIRRORED_NUMBER, channel.peer.signed_commitments[MIRRORED_NUMBER])
    for block_count in (1, 1, 1, 72, 72, 1, 1, 72, 72, 1, 1):
        cluster.mine_blocks(block_count)
        time.sleep(2)
    return balance_sat, get_balance_sat(cluster, channel.wallet_script) - initial_sat


def check_recovered_amount():
    with run_gateway_cluster() as cluster:
        amounts, refusal = capture_refusal(run_breach, cluster)
        if refusal:
            return not IS_CONTROL, "a refusal of the copied keys, or our balance in the wallet", refusal
        balance_sat, recovered_sat = amounts
        expected = f"our balance of {balance_sat} sat in the wallet, less at most {FEE_TOLERANCE_SAT} sat of fees"
        return recovered_sat >= balance_sat - FEE_TOLERANCE_SAT, expected, f"{recovered_sat} sat after 295 blocks"


if __name__ == "__main__":
    run_check(check_recovered_amount)
