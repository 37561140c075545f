# Inputs worth little more than their fee stalled a payout, or made it overpay

**Found by** a model-run test of the fix for [omitted outputs](sweep_calls_funds_not_worth_their_fee.md).

**Symptom.** With 100 outputs of 6,000 sat, a rise from 100 to 110 sat/vB stalled a payout of 1,100,000 sat without a warning. With 200, a rise to 300 sat/vB lost 2,250,000 sat.

**Cause.** The payout took each input that exceeded its own fee, up to the transaction's cap, and a replacement keeps all inputs.

**Fix.** That rule is undone: `max_claim_fee_percent` applies to each input again, which forgoes less than the fee of each omitted one. A payout that cannot be replaced is named in a warning.

**Rejected.** A replacement without the small inputs must still pay the original's whole fee. A payout of only those inputs exceeds the devices' cap.

**Open.** A steeper rise has the same effects on inputs worth twice their first fee. Not tried: a separate payout for the inputs that stay within the cap at the highest feerate.

**Tests.** The cases `operator/payout_at_fee_cap_is_never_replaced` and `operator/payout_replacement_overpays_for_small_inputs`.
`operator/payout_replacement_keeps_uneconomic_inputs` is expected to fail.
