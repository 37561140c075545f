# Two brief refusals failed a channel

**Found by** a model's reading of the gateway.

**Symptom.** By reading, a second refusal on an idle channel failed it at once. It was not reproduced on the programs.

**Cause.** `ErrorPolicy` measured the grace period from the first refusal on a state, however old.

**Fix.** A refusal more than 60 s after the previous one starts a new period. Resetting on success was rejected: a resumption or a replay succeeds between two refusals of one step, which would then never fail its channel.

**Test.** `two_brief_refusals_on_one_state_do_not_fail_the_channel`.
