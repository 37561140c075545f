# Restarts spread an overtaken step, which then failed its channel (partly fixed)

**Found by** a model-run test of the gateway.

**Symptom.** A fee update reached one voter, an amendment forbade it, and the other voters restarted one at a time. The step could be neither certified nor withdrawn.

**Cause.** A starting voter locked on each reported step, and listed it in its promises, but could not vote for it.

**Fix.** If a step names an older version and its link checks depend on the limits, a voter that has its state adopts it only from K reports, like a step of a replaced key.
No rule on votes or promises changes, and the models already let a restart adopt nothing.

**What remains.** Voters that restart before the amendment still adopt the step. A promise that omits an adopted lock would fix that. It needs a stored mark on each such lock and a change of the ballot model, and was not built.

**Tests.** The case `gateway/restart_spreads_overtaken_step`, `outdated_step_with_one_vote_is_withdrawn_after_restarts` and `outdated_step_is_adopted_by_a_wiped_voter_or_from_k_reports`.
`step_that_restarts_have_spread_before_an_amendment_is_withdrawn` is expected to fail.
