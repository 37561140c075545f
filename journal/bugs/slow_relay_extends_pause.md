# A slow relay kept the voters paused for two hours

**Found by** a model-run review of the relay.

**Symptom.** With one file every five minutes, no voter could punish a breach until the last file.

**Cause.** Each file restarted the timeout.

**Fix.** The five minutes cover all waits of one command. Its own computation does not count, so a large cluster still completes.

**Tests.** `files_that_arrive_one_at_a_time_do_not_extend_the_pause`.
