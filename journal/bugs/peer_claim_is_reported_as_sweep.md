# A peer's claim that paid our address appeared as our sweep

**Found by** a model's reading of the node.

**Symptom.** The history had a `sweep` with the peer's fee as ours. The amounts were right.

**Cause.** Every spend of a commitment's output that paid an account counted as ours.

**Fix.** The scanner stores whose commitment it is. Only its owner spends with a contest delay or with both signatures, so the witness shows who made a claim. The peer's is a `deposit`.

**Limit, by reading.** For closes that an earlier release has scanned, such a claim is still a `sweep`. [A later fix](peer_change_is_reported_as_sweep.md) covers commitments without a recognizable balance output.

**Test.** `node/peer_claim_is_reported_as_sweep`.
