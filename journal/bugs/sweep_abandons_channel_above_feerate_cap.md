# `recover sweep` abandoned large channels during a fee spike

**Found by** a model-run test of the operator's tools.

**Symptom.** At an estimate of 510 sat/vB, it left a channel with our 500,000 sat open, and printed "Recovery is complete".

**Cause.** A close without a deadline waits while the estimate exceeds either of its caps, and a recovery counts such a channel as resolved. It also did so while a new pass of that channel was running.

**Fix.** In a recovery only the stake's cap decides that; the close pays at most `max_bump_feerate_per_kw`, like the payout. An earlier verdict does not count while a pass is due or running.

**Test.** The case `operator/sweep_abandons_channel_above_feerate_cap`. The race with a running pass has no test.
