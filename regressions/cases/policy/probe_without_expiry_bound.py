"""A probe with an output must expire within `max_expiry_distance_blocks`.

The peer's `htlc_minimum_msat` is 1,000 sat, above both dust limits. The node offers two probes with the
largest `cltv_expiry`, and the peer broadcasts its commitment.

The control offers probes that expire in 200 blocks.
"""

from case_result import IS_CONTROL, run_check
from gateway_channel import GatewayChannel
from peer import NODE, PEER
from policy_harness import capture_refusal, run_gateway_cluster

PROBE_MSAT, MAX_CLTV_EXPIRY = 1_000_000, 499_999_999
PROBE_PAYMENT_HASH = b"lnquorum probe without preimage."


def close_with_probes(cluster, expiry):
    """Returns the sat of probe outputs on the peer's confirmed commitment, and the refusal, if any."""
    channel = GatewayChannel(cluster, push_msat=500_000_000, htlc_minimum_msat=PROBE_MSAT)
    probe = {"amount_msat": PROBE_MSAT, "payment_hash": PROBE_PAYMENT_HASH, "cltv_expiry": expiry}
    probes = ({"add": probe | {"backing": {"kind": "PROBE", "ticket": ticket}}} for ticket in range(2))
    _, refusal = capture_refusal(channel.commit_updates, NODE, *probes)
    number = max(channel.peer.signed_commitments)
    channel.broadcast_commitment(PEER, number, channel.peer.signed_commitments[number])
    cluster.mine_blocks(3)
    if not channel.call_slot("GetChannel").closing_transaction:
        raise RuntimeError("the peer's commitment did not confirm")
    outputs = channel.peer.build_commitment(PEER, number)[0].outputs
    return sum(value for value, _ in outputs if value == PROBE_MSAT // 1000), refusal


def check_probe_expiry():
    with run_gateway_cluster() as cluster:
        max_distance = cluster.call_gateway("GetPolicy").limits.max_expiry_distance_blocks
        expiry = cluster.get_height() + 200 if IS_CONTROL else MAX_CLTV_EXPIRY
        locked_sat, refusal = close_with_probes(cluster, expiry)
        distance = expiry - cluster.get_height()
        actual = f"{locked_sat} sat locked for {distance} blocks; refusal: {refusal}"
        return locked_sat == 0 or distance <= max_distance, f"no output locked beyond {max_distance} blocks", actual


if __name__ == "__main__":
    run_check(check_probe_expiry)
