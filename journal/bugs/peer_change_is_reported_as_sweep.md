# A deposit from the change of a peer's HTLC transaction appeared as our sweep

**Found by** a model-run test of the fix for [a peer's claim](peer_claim_is_reported_as_sweep.md).

**Symptom.** The history had a `sweep` with the peer's fee as ours.

**Cause.** The scanner tracked every output of an HTLC transaction as the channel's.

**Fix.** It tracks only the output at the index of an input with both signatures.

**Test.** `node/peer_change_is_reported_as_sweep`.
