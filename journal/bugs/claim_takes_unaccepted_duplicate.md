# A claim on the ledger took an unaccepted HTLC with the same hash

**Found by** a model-run test of the fix for [a second recovery](second_recovery_omits_claimed_receipt.md).

**Symptom.** The node claimed a paid invoice of 100,000 sat, and then another peer's unaccepted 400,000 sat. A gateway force closed a channel for such a duplicate.

**Cause.** Every process gave the preimage in any claim of ours to every incoming HTLC with its hash.

**Fix.** Only a recovery reads our claims, and it gives their preimages only to HTLCs that a device's receipt lists as accepted.

**Cost.** At its start, a recovery reads the receipts of each channel with an incoming HTLC.

**Tests.** The cases `node/claim_takes_unaccepted_duplicate`, `node/recovery_takes_unaccepted_duplicate` and `gateway/gateway_claim_closes_duplicate_channel`.
