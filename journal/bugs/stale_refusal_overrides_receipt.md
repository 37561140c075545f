# One device's stale refusal made a recovery omit a part

**Found by** a model-run test of the recovery.

**Symptom.** The caller recorded a preimage for a refused payment, and one device missed the receipt. A recovery with that device ignored our claim of one part, and lost the other.

**Cause.** `list_receipt_sources` let any refusal outrank any acceptance, also the receipt that had replaced it.

**Fix.** A receipt with several sources is written only with the preimage, so it outranks a refusal.

**Tests.** The client's `receipt_outranks_the_refusal_on_a_voter_that_missed_it`, and `gateway/stale_refusal_overrides_receipt`, which the [repeated record](gateway_claim_loses_sibling_part.md) also fixes.
