# A first escalation paid over twice the estimate

**Found by** seed 3446 of the simulation, at `1b12b6c4`.

**Symptom.** A close paid 10 sat/vB and missed three blocks at 12. Its replacement paid 40.

**Cause.** Every missed block counted as evidence against the estimate, even if the attempt had paid less than that.

**Fix.** Such an attempt rises to at most twice the estimate. Later steps are steeper, so that they still aim at the cap.

**Failed attempt.** A bound in `compute_feerate` was applied twice, because the attempt from the shares takes the escalated feerate as its estimate.

**Tests.** `close_that_paid_below_the_estimate_rises_to_at_most_twice_that` and `replacement_of_an_attempt_below_the_estimate_pays_at_most_twice_that`.
