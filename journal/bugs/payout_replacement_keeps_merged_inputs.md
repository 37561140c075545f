# A payout's replacement kept inputs that had become uneconomic

**Found by** a model-run test of the [separate payouts](payout_with_marginal_inputs.md).

**Symptom.** Three outputs of 1,200 sat cost the destination 82,650 sat after a rise from 10 to 500 sat/vB. At 300 sat/vB they made the payout of 120,000 sat irreplaceable.
With `max_claim_fee_percent = 90`, twenty of 20,000 sat cost it 175,000 sat.

**Cause.** A replacement kept all inputs, although any subset conflicts with the original.

**Fix.** `select_inputs` takes the subset that pays the destination the most within the caps. The others return to their account.
A replacement must still pay the original's whole fee, so many small inputs keep their separate payout.

**Tests.** The cases `operator/payout_replacement_overpays_for_merged_inputs`, `operator/merged_inputs_make_payout_irreplaceable` and `operator/payout_replacement_overpays_at_high_cap`.
