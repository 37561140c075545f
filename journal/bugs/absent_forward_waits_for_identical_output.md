# A forward that our commitment lacks waits for an identical output (open)

**Found by** a model-run test of the gateway, twice.

**Symptom.** Our commitment lacks a forward, and has another with its hash and amount. The voters refuse the first one's fail-back until the other's output is spent. If that expires much later, the incoming channel closes. No HTLC is lost.

**Cause.** `count_candidate_outputs` counts every offered HTLC of the state, also one that the peer has not acknowledged.

**Not fixed.** Leaving out unacknowledged HTLCs was rejected by reading: a ballot can close with a version that has the HTLC and that this voter has as no step. A wrong count there fails back a paid forward.

**Test.** `route_of_a_forward_that_our_commitment_lacks_is_removed_at_depth`, expected to fail.
