# A refused step closed its channel (partly fixed)

**Found by** model-run reviews of failovers and of amendments.

**How it showed.** The voters refused a fail-back whose preimage only their views had. The node proposed it again until it failed the channel, although nobody had voted for it.
Without witnesses, one vote kept a step that an amendment had made invalid.

**Cause.** The owner of a sequence number never asked for promises after a refusal. And a proposal needed the promises of an update quorum, which without witnesses is every voter.

**Fix.** After a refusal under a rule, the client collects promises and abandons the step if they allow it. It then certifies a step without effect, so that a repetition gets no decision.
A proposal needs M-K+1 promises: they share an honest voter with each quorum of votes or acceptances, which is all that the proof uses. With 3K-2 voters nothing changes.
The `decisions` model now has fewer witnesses too, and certifies two steps with one promise less.
A channel's step that an amendment or a block can invalidate is never the first after the promises, which gets a decision. A step without effect precedes it.

**Cost.** That is one more step, if the background has not yet taken the channel's ownership. A step that the voters refuse again and again now stalls its channel until a deadline closes it, instead of closing it after a second.

**What remains.**

- If K voters have voted or are silent, the step may be certified in secret with the votes of K-1 liars. No rule can withdraw it and keep P1.
- A step with a decision cannot be withdrawn, even without a vote. It is an earlier process's step that turns invalid in the two rounds after its check, or one that met a conflict.
  A promise never to vote for it is not enough. Votes name no epoch, and a decision lets a voter drop its lock, so a hostile node could add the votes under a withdrawn decision to those under a later one.
  Only the finality of a decision prevents that today. This is reasoning; no such rule was modelled.

**Tests.** `refused_fail_back_is_withdrawn_each_time`, `outdated_step_with_one_vote_is_withdrawn_without_witnesses`, `outdated_step_with_two_votes_is_withdrawn_with_fewer_witnesses`,
and in the model `promise_quorum_with_fewer_witnesses` and `smaller_promise_quorum`. `refused_fail_back_with_a_decision_is_withdrawn` covers a process's first step.
`resumed_fail_back_that_turns_invalid_after_its_check_is_withdrawn` and `outdated_step_with_k_votes_blocks_no_slot_after_the_grace_period` are expected to fail.
