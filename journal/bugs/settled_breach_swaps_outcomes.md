# After a settled breach, two parts that differ only in expiry swapped outcomes

**Found by** a model's reading of the resolver.

**Symptom.** 110 blocks after the breach, a standby reported the punished part as fulfilled, and the claimed one as failed.

**Cause.** Without the deleted secret, the resolver matched outputs by amount. It assumed that no spend shows an expiry.

**Fix.** The peer's HTLC-success does. Its script has the key of the timeout leaf, and its control block that leaf's hash, so each candidate expiry can be checked without the point.

**Test.** `gateway/settled_breach_swaps_outcomes`.
