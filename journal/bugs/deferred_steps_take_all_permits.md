# Deferred openings blocked all channels

**Found by** a model's reading of the client.

**Symptom.** Above the voters' memory budget, 4,150 `SetupChannel` calls on a real gateway left a funded channel without a step for the 90 s that the run waited.

**Cause.** Each step held one of 4,096 permits until it was certified, and the voters defer an opening without a time limit.

**Fix.** A step returns its permit after 10 s, and continues.

**Test.** `deferred_step_releases_its_permit_and_continues`, a unit test. The run on the programs takes minutes, and is not in CI.
