# A restart loses the earlier votes of an overtaken step

**Found by** a model-run test of [the check of current limits](older-settings.md), which caused it.

**How it showed.** All voters vote for a fee update, and their replies are lost. An amendment forbids that feerate, and the voters and the gateway restart. The channel is failed.

**Cause.** Only memory said that a voter has checked a step. After a restart it checks again under the current limits, so nobody gets K votes, and the locks prevent a withdrawal.

**Fix.** If a step's link checks depend on the limits, a voter stores its header in the commit of the lock, and deletes it with the lock. With that record it accepts the limits that the step names, as it does with K votes. The lock alone does not do: a starting voter adopts locks from a liar's report.

**Cost.** One small record and its deletion for each such step, without another sync. Off-chain forwards and settlements write none in their channels. A vote from format 4 has no such record.

**Test.** `gateway/restart_loses_earlier_votes` in `regressions/cases`.
