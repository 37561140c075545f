# `recover sweep` left funds behind as "worth less than their fee"

**Found by** a model-run test of the operator's tools (the outputs), and by its reading (the channel).

**Symptom.** At 100 sat/vB it left ten outputs of 10,000 sat, which cost 5,750 sat each. It also counted a channel with our 500,000 sat as resolved and abandoned, while its mutual close underpaid in the mempool.

**Cause.** The payout applied `max_claim_fee_percent` to each input, but the devices apply it to the transaction. The resolver reported `NotWorthFee` whenever it could not replace a mutual close, whatever the stake.

**Fix.** In a recovery only the stake decides `NotWorthFee`; otherwise the channel stays open, and the sweep waits.

**Open.** The outputs stay. Taking each input that exceeds its own fee [lost more](payout_with_marginal_inputs.md), and was undone. A separate payout of them exceeds the devices' cap.
The caps allow them in a payout of large inputs, and a replacement can now omit them again, but it must still pay the first fee.
So taking many of them gains at a constant feerate and loses after a rise. With 200 of 6,000 sat at 100 sat/vB, it would gain 50,000 sat, or lose about 900,000 sat at 300 sat/vB (calculated).
They stay spendable: a later `sweep` at a lower feerate pays them.

**Tests.** The cases `operator/sweep_omits_small_outputs` (expected to fail) and `operator/sweep_abandons_underpaying_mutual_close`.
