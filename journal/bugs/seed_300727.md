# The reference model counted a forward as paid after a breach

**Found by** a sweep of workload seeds: 300727 reported "the Incoming HTLC cdbadbc9 of 157566000 msat has a guaranteed feerate and the deadline 292, but its spend is at Some(294)".

**Cause.** The model was wrong, and no funds were lost.

1. The outgoing peer sends `update_fulfill_htlc` and `commitment_signed`. A standby takes over at once, so the fenced node can store neither a step nor a preimage record, and sends no `revoke_and_ack`.
2. The peer does not retransmit the fulfillment. It broadcasts its revoked commitment 0, which predates the HTLC. That confirms at height 214, and is punished.
3. The incoming peer times its HTLC out at height 294. Neither HTLC is paid.

A temporary log in the resolver showed that only the fenced node had the preimage. The active node and the watchtowers never had it, and the certified outgoing HTLC stayed unfulfilled.
The [guarantee](../../docs/security.md#forwards-and-fees) requires that a watchtower knows the preimage, and P6 holds because we did not pay the forward.

The model took a fulfilled HTLC without an output on the confirmed commitment as paid. That is wrong for a revoked commitment that predates the HTLC.

**Fix.** An outgoing HTLC without an output is unpaid if a revoked commitment has confirmed, and the node has sent no `revoke_and_ack` since the fulfillment.

**Limit.** The model sees only the peers' messages. If the voters store the preimage, no `revoke_and_ack` reaches the peer, and a revoked commitment without the HTLC confirms,
the model no longer requires the incoming claim. We have not paid the forward in that case either.

**Test.** `breach_voids_only_an_unacknowledged_fulfillment`. It also requires the claim after an acknowledged fulfillment, and if the revoked commitment does not confirm.
