# A crash between two runs of `rotation switch` forced an abort

**Found by** a model-run test of rotations, by reading, and then reproduced.

**Symptom.** With an unfunded channel that had a vote or a close, the repeated `switch` reported that the voter's records had changed since its seal.

**Cause.** A voter lists its unfunded channels when it stops. After a crash or with a stale ledger view the list was empty, so the second seal differed from the published one.

**Fix.** A repeated `switch` takes that list from the seal that it has signed for the same drain. It reads everything else from the store again, so any new vote or state still changes the seal.

**Test.** `regressions/cases/rotation/crash_changes_published_seal.py`.
