# After a settled breach, a standby reported failed parts as fulfilled

**Found by** a model-run test of the gateway.

**Symptom.** The peer confirmed a revoked commitment and claimed one of several parts. 110 blocks later, a standby reported `htlc_fulfilled` for the punished part and the trimmed one too.

**Cause.** The voters delete the secret of a settled breach, so the resolver listed no offered output, and any preimage counted for all parts.

**Fix.** It matches the outputs to the parts by amount and by the preimage in each spend. Parts that differ only in their expiry are [another bug](settled_breach_swaps_outcomes.md).

**Test.** `gateway/settled_breach_fulfills_failed_parts`.
