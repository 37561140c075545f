# A standby missed the claim of an approved payment on the ledger

**Found by** a model-run test of payments and fundings through failovers.

**Symptom.** If the standby started without an update quorum, `pay` kept exiting with 3, and never printed the preimage.

**Cause.** The resolver reports an outcome once. A part that only slot 0 names had no waiter until that slot was resumed, so its outcome was dropped.

**Fix.** The node keeps the fulfillments and failures without a waiter until it has registered all earlier parts.

**Cost.** None.

**Test.** The case `operator/standby_misses_onchain_claim`.
