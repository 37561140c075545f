# Two disjoint recoveries can sign two versions with one nonce

**Found by** a model-run reading of the recovery rules. **Open.**

**Symptom.** At 3-of-7, devices 0 to 2 and devices 3 to 5 have voted on different versions of a merged step. Each set is frozen, approves its own plan, and signs its version.

**Cause.** A set with a vote on a merged step cannot tell whether the other voters certified it and were lost, so P7 makes it sign that version. With 2K devices, two such sets share no device.

**Test.** `disjoint_recoveries_sign_at_most_one_version`, which is expected to fail.
