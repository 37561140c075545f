# `recover status` and `wait` omitted an unfunded, uncertified opening

**Found by** a model-run test of the operator's tools.

**Symptom.** `status` listed nothing and `wait` printed "0 unfunded"; the funding then confirmed with 900,000 sat of ours. Conversely, `sweep` called such a channel unfunded after its close was swept.

**Cause.** These openings were either open or unknown, and only `sweep` printed the unknown ones.

**Fix.** Each has a funding status like any other channel, which all three commands use. Without `txindex`, a closed one still counts as unfunded.

**Test.** The cases `operator/recovery_wait_omits_unconfirmed_opening` and `operator/recovery_misses_uncertified_channel`.
