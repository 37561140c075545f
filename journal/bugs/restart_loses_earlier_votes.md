# A restart loses the earlier votes of an overtaken step (open)

**Found by** a model-run test of [the check of current limits](older-settings.md), which caused it.

**How it shows.** All voters vote for a fee update, and their replies are lost. An amendment forbids that feerate, and the voters and the gateway restart. The channel is failed.

**Cause.** Only memory says that a voter has checked a step. After a restart it checks again under the current limits, so nobody gets K votes, and the locks prevent a withdrawal.

**Not tried.** A durable mark on a lock that the voter checked itself, written with the lock. The lock alone does not do: a starting voter adopts locks from a liar's report.

**Test.** `gateway/restart_loses_earlier_votes` in `regressions/cases` is expected to fail.
