# A crash between two runs of `rotation switch` forced an abort

**Found by** a model-run test of rotations, by reading, and then reproduced.

**Symptom.** With an unfunded channel that had a vote or a close, the repeated `switch` reported that the voter's records had changed since its seal.

**Cause.** A voter lists its unfunded channels when it stops. After a crash or with a stale ledger view the list was empty, so the second seal differed from the published one.

**Fix.** A repeated `switch` takes that list from the seal that it has signed for the same drain. It reads everything else from the store again, so any new vote or state still changes the seal.

**Test.** `regressions/cases/rotation/crash_changes_published_seal.py`.

**That test failed once in CI,** and in 7 of 45 runs whose processes were paused at random for up to 2 s. A force close returns with the votes of a close quorum, so a paused voter could lack it, and the seals then differed.
An operator had to force close again and repeat the rotation. Now `drain` relays each close request to all voters, and 16 of 16 such runs passed. The test is `drain_gives_a_force_close_to_the_voter_that_has_missed_it`.
