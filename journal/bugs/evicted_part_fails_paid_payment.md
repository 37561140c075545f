# A standby exited with 1 for a fully paid payment

**Found by** a model-run test of payments.

**Symptom.** `pay` said that the peer had got 210,000 of 700,000 sat, which invited paying the rest twice.

**Cause.** The voters had evicted only one of the payment's two records. The standby added up the other without asking the filter of evicted records.

**Fix.** A shortfall exits with 3 if the hash matches that filter.

**Test.** The case `operator/evicted_part_fails_paid_payment`.
