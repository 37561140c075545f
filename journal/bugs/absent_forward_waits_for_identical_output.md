# A forward that our commitment lacked waited for an identical output

**Found by** a model-run test of the gateway, twice.

**Symptom.** Our commitment lacked a forward, and had another with its hash and amount. The voters refused the first one's fail-back until the other's output was spent. If that expired much later, the incoming channel closed.

**Cause.** `count_candidate_outputs` counts every offered HTLC of the state, also one that the peer has not acknowledged.

**Fix.** `is_absent_from_close` rebuilds each version that the voter knows from a state, a pending step or a ballot lock. The forward is released if all those with the confirmed txid have such outputs only for later expiries.
With an equal or earlier expiry it still waits, but no longer than for its own output.

**Rejected, by reasoning.** Leaving out unacknowledged HTLCs is unsafe: a ballot can close with a version that has the HTLC, and that this voter has as no step. A lock has no tickets, and HTLC ids can change, so versions are compared by terms.

**Tests.** `route_of_a_forward_that_our_commitment_lacks_is_removed_at_depth`, and `route_of_a_forward_that_only_the_version_of_a_ballot_has_stays` for two versions with one txid.
