# Inputs worth little more than their fee stalled a payout, or made it overpay

**Found by** a model-run test of the fix for [omitted outputs](sweep_calls_funds_not_worth_their_fee.md).

**Symptom.** With 100 outputs of 6,000 sat, a rise from 100 to 110 sat/vB stalled a payout of 1,100,000 sat without a warning. With 200, a rise to 300 sat/vB lost 2,250,000 sat.

**Cause.** The payout took each input that exceeded its own fee, up to the transaction's cap, and a replacement keeps all inputs.

**Fix.** That rule is undone: `max_claim_fee_percent` applies to each input again, which forgoes less than the fee of each omitted one. A payout that cannot be replaced is named in a warning.

**Rejected.** A replacement without the small inputs must still pay the original's whole fee. A payout of only those inputs exceeds the devices' cap.

**Second fix.** A steeper rise had the same effects on inputs worth twice their first fee: with 200 of 12,000 sat, a rise to 400 sat/vB lost 2,200,000 sat.
The inputs that stay within the cap at the highest feerate now have their own payout. The others follow once it has confirmed, at the estimate of that time,
in payouts whose values are within a factor of 2. With a cap of up to 50%, no replacement then pays more for an input than its value.

**Cost.** One more confirmation, and 54 vB for each further payout. After a steep rise, `sweep` waits for a broadcast payout of small inputs until the feerate falls.
If the smallest inputs cannot pay for a payout together, three join the previous one, where a replacement can overpay each by less than 28,750 sat at the default caps. The others stay.

**Later.** [Replacements now omit inputs](payout_replacement_keeps_merged_inputs.md), and [small payouts neither wait nor are waited for](small_payout_waits_and_stalls.md), which removes most of that cost.

**Tests.** The cases `operator/payout_at_fee_cap_is_never_replaced`, `operator/payout_replacement_overpays_for_small_inputs`,
`operator/payout_replacement_keeps_uneconomic_inputs` and `operator/small_inputs_are_paid_out_separately`, and the unit tests of `partition_inputs`.
