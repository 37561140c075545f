# A close kept a low fee for claims that could not replace it

**Found by** a model-run test of [an earlier fix](restart_limits_close_fee.md), which had caused it.

**Symptom.** The wallet is empty, and the reserve has one output. A close stayed at 117,000 sat for nine blocks, although its cap would have confirmed it. Five of eight waiting forwards of 100,000 sat were lost.

**Cause.** The limit was kept for every other claim. With caps of 50,000 sat, these could only wait for the close to confirm.

**Fix.** Only a claim whose stake could replace the limited fee keeps the limit. Without one, a smaller claim ends the limit at once.

**Cost.** With an overstated estimate, such a close pays its cap up to four blocks earlier.

**Test.** `onchain/limited_close_blocks_small_forwards`.
