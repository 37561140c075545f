# Earlier votes restored older limits

**Found by** a model-run test of [the check of current limits](older-settings.md), which caused it.

**How it showed.** `approval submit` succeeded with five of seven voters. A hostile node got votes on a new step under the older version from K-1 liars and one honest voter that lacked the amendment.
With these K votes, the other voters made the step's link checks under the older limits, for as long as that voter lacked it.

**Cause.** K votes prove that an honest voter checked the step before it had the amendment, not before the others had it.

**Fix.** A voter accepts earlier votes only for 20 s after it has recorded the amendment, and not after a restart or a clock step. If a voter is missing and a limit has changed, `submit` succeeds only after that time.
Each update quorum then has an honest voter that refuses every step which it had not checked before. If all voters have recorded the amendment, no honest one gives a first vote, so nothing waits.

| Rejected | Why |
|---|---|
| No earlier votes at all | An amendment would close an honest channel without any fault, as in `scenario_14_limit_is_tightened_while_a_step_has_three_votes`. |
| A `submit` that needs all voters | A stolen device could fail every submission. |
| Votes only of voters that have the amendment since | The node lets the lagging voter vote on one step for each slot, and then passes it the amendment. |
| Each voter lists its pending steps in its answer, and `submit` distributes the lists | It needs no clock, but a second round and stored lists. |

**Cost.** Such a `submit` takes 23 s longer. A step with K votes but no quorum now closes its channel if the amendment forbids it and the node cannot reach the other voters for 20 s, or they restart.

**Tests.** `one_honest_voter_without_an_amendment_restores_no_older_limit`, whose voters now record the amendment 20 s earlier, `grace_period_is_not_renewed_by_*`, and for the wait
`an_amendment_is_shown_as_a_diff_and_reaches_a_voter_that_missed_the_last`. `outdated_step_with_k_votes_blocks_no_slot_after_the_grace_period` shows the cost, and is expected to fail.
