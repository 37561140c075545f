# A recovery paid nothing while the estimate exceeded the cap

**Found by** a model-run test of earlier leads.

**Symptom.** At an estimate of 600 sat/vB, the devices refused every payout.

**Cause.** The payout applied the percentage cap, but not `max_bump_feerate_per_kw`.

**Fix.** `drain` applies both, with the devices' own functions.

**Test.** The case `operator/recovery_payout_above_feerate_cap`.
