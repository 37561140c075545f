# A recovery reveals a preimage after its claims were rejected (open)

**Found by** a model-run test of [an earlier fix](recovery_forgets_evicted_claim.md), which has caused it.

**Symptom.** bitcoind rejects each broadcast until a part of 490,000 sat times out. The recovery then claims the other 10,000 sat, which first reveals the preimage.

**Cause.** It marks the preimage as used at the signature.

**No fix was tried.** The earlier fix stays: without it, one evicted claim loses the other parts, while this needs every broadcast to fail until an expiry.

**Test.** `node/rejected_claim_reveals_unpaid_preimage` was expected to fail until [one certified decision](../receipts.md) replaced these rules.
