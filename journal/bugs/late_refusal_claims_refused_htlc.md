# A refusal after a fulfillment made the gateway claim refused HTLCs

**Found by** a model-run test of the fix for [an unrelated refusal](repeated_refusal_ends_later_payment.md), which introduced it.

**Symptom.** A one-part payment was fulfilled, and another HTLC with its hash was refused. The gateway recorded the preimage for all refused HTLCs, and closed their channels.

**Cause.** Only a payment with several parts left the accepted set once it had its preimage. The refusal moved the single part to the refused set.

**Fix.** Every payment leaves the set then. A refusal also ends no accepted parts while one of them has its preimage, as during the record or after a restart.

**Regression.** [A paid part that is accepted again](paid_part_disables_later_refusal.md) protected a later attempt too.

**Test.** `gateway/late_refusal_claims_refused_htlc`.
