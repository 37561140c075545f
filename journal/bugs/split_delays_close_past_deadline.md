# A close waited for a split in its last blocks

**Found by** a model-run test of [an earlier fix](split_before_close.md), which had caused it.

**Symptom.** The wallet is empty, and the watchtowers return 2 to 5 blocks before an expiry, with the reserve unsplit. The close waits for a split, and 300,000 sat are lost.

**Cause.** The wait ignored the deadline, and each bump of the split renewed it.

**Fix.** A close in its last three blocks does not wait.

**Cost.** By reading, such a close can hold an unsplit output, as every close could before the split existed.

**Test.** `onchain/split_delays_close_past_deadline`. CI does not run its `--understated` form, which also passes.
