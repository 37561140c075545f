# A payout of small outputs came too late, or kept `sweep` from ending

**Found by** a model-run test of the [separate payouts](payout_with_marginal_inputs.md).

**Symptom.** After a rise from 10 to 45 sat/vB between the two payouts, 1,000,000 sat stayed in the wallet. A large deposit in each block postponed the second payout.
After a rise from 100 to 105 sat/vB, `sweep` waited without limit for a payout whose cap was 103 sat/vB.

**Cause.** `sweep` waited for every unconfirmed payout. To make that wait rarer, small outputs were paid only while no payout of large ones was unconfirmed.

**Fix.** Both rules are deleted. All payouts are broadcast at once. `sweep` does not wait for one of small inputs to the current destination that no fee within the caps raises to the estimate.
It ends with `Recovery is incomplete`, counts those inputs as remaining, and names the payout. The exit status is [3](sweep_reports_pending_payout_as_done.md).

**Cost.** After such a rise, the operator repeats `sweep`. A rise before the first block can now leave the payout of small outputs unconfirmed, where it would not have been broadcast.

**First attempt.** With `--drain-early`, the extra payout delayed that of the fee reserve, which then replaced an anchor spend that was broadcast meanwhile (6 of 6 runs).
Each payout now omits the inputs that the mempool spends by then (0 of 3). `operator/payout_replaces_concurrent_spend` tests that with a withdrawal.

**Tests.** The cases `operator/small_payout_misses_low_feerate`, `operator/deposits_postpone_small_payout` and `operator/sweep_waits_for_irreplaceable_payout`.
