# A payout of small outputs confirmed to a superseded destination

**Found by** a model-run test of the [separate payouts](payout_with_marginal_inputs.md).

**Symptom.** With 100 outputs of 12,000 sat, a rise from 100 to 105 sat/vB and a new plan, 619,200 sat went to the old destination. A replacement at 101 sat/vB was within the cap.

**Cause.** The replacement was tried only at the estimate.

**Fix.** If the estimate exceeds the cap, it pays the least fee that replaces the original. Paying the cap would prevent another change.
A payout whose own inputs allow no higher fee is still named in a warning, and waited for. A replacement adds no inputs.

**Test.** The case `operator/changed_destination_misses_small_payout`.
