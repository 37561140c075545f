"""No commitment of ours may have both a full signature and a released secret.

The peer keeps its own funding key, but copies our basepoints and per-commitment points, and the
balances are equal. Its commitment is then the same transaction as ours, so SignCounterpartyCommitment
signs ours. The script revokes that commitment and has the ledger confirm it.

In the control, the peer uses its own basepoints and points.
"""

from unittest.mock import patch

import gateway_channel
from case_result import IS_CONTROL, run_check
from peer import KEY_NAMES, NODE, PEER, Peer
from policy_harness import capture_refusal, run_gateway_cluster

FUNDING_SAT = 1_000_000


class MirroringPeer(Peer):
    """Copies the node's four basepoints and its point 0."""

    def set_node(self, keys, config, first_point, nonce):
        self.parties[PEER].keys |= {name: keys[name] for name in KEY_NAMES[1:]}
        self.parties[PEER].points[0] = first_point
        super().set_node(keys, config, first_point, nonce)


def sign_and_revoke(cluster):
    """Returns whether the ledger confirms our commitment 0 after the release of its secret."""
    with patch.object(gateway_channel, "Peer", Peer if IS_CONTROL else MirroringPeer):
        channel = gateway_channel.GatewayChannel(cluster, funding_sat=FUNDING_SAT, push_msat=FUNDING_SAT * 500)
    channel.receive_commitment()
    # This verifies the released secret against our point 0.
    channel.send_revocation()
    channel.broadcast_commitment(PEER, 0, channel.peer.signed_commitments[0])
    cluster.mine_blocks(3)
    own_commitment = channel.peer.build_commitment(NODE, 0)[0]
    return bool(cluster.call_ledger("simgettransaction", own_commitment.compute_txid()[::-1].hex()))


def check_revoked_commitment():
    with run_gateway_cluster() as cluster:
        is_on_ledger, refusal = capture_refusal(sign_and_revoke, cluster)
        location = "on the ledger, without ForceClose" if is_on_ledger else "not on the ledger"
        actual = refusal or f"secret 0 is released, and our commitment 0 is {location}"
        return not is_on_ledger, "no full signature on a revoked commitment of ours", actual


if __name__ == "__main__":
    run_check(check_revoked_commitment)
