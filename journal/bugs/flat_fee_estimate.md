# The simulated ledger had one estimate for all targets

**Found by** a model-run test of the on-chain programs.

**Symptom.** No test had a claim that was slow because of its target. Three losses needed one.

**Cause.** `estimatesmartfee` ignored its parameter.

**Fix.** The estimate falls by 15% of the mining feerate for each doubling of the target, and catches up with a lasting rise, as bitcoind's does.

**Result.** No seed or regression case failed. Twelve process tests did, which require the next block for a transaction whose deadline is distant or absent.
They keep their assertions and set a flat estimate. In one of them, a slow close held the reserve's only output and delayed an urgent close by one block.

**Tests.** `the_estimate_falls_with_its_target_and_follows_a_lasting_rise`, `slow_close_without_a_deadline_delays_a_forwards_claim_by_one_block`.
