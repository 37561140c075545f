# A peer's deposit appeared as our sweep

**Found by** a model's reading of the node.

**Symptom.** The history had a `sweep` with the peer's fee as ours.

**Cause.** The scanner tracked the outputs of every spend of a commitment, as if it were an HTLC transaction.

**Fix.** It tracks them only if the spend has both parties' signatures. A peer's claim that pays our address directly is [another bug](peer_claim_is_reported_as_sweep.md).

**Test.** The case `node/peer_deposit_is_reported_as_sweep`.
