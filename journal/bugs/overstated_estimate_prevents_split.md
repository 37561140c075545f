# An overstated estimate prevented every split

**Found by** a model-run test of the reserve.

**Symptom.** 16 paid forwards of 100,000 sat are due together, with an empty wallet and one reserve output. The estimate is 177 sat/vB, and blocks take 15. Ten were unclaimed at their expiry.

**Cause.** Each claim paid about its cap, and no split was allowed to lower a feerate. So one transaction confirmed in each block.

**Fix.** For a backlog, such a claim adds one output, or two if its cap is below the estimate. It leaves one increment of its cap, so that a version without them can replace it after a missed block.

**Failed attempts.** The next pass at once replaced the split with a version at the cap. A check of the cached holders missed a split of the last second, and a check for exactly the cap missed HTLC transactions.

**Cost.** If blocks take more than the split's feerate but less than the cap buys, each such claim takes two blocks instead of one, until its last three. That [lost forwards](closes_split_below_accurate_estimate.md) at an accurate estimate.

**Test.** `onchain/overstated_estimate_prevents_split`.
