# Closes split below an accurate estimate

**Found by** a model-run test of [an earlier fix](overstated_estimate_prevents_split.md), which had caused it.

**Symptom.** 28 paid forwards of 100,000 sat are due together, with an empty wallet and one reserve output. Blocks and the estimate are at 143 sat/vB. Up to eight were unclaimed at their expiry.

**Cause.** Each close could pay the estimate, but added an output at 135 sat/vB. It missed a block, and was replaced without that output.

**Fix.** A close that pays the estimate never lowers its feerate for a split. Its HTLC transaction is lighter, and splits instead.

**Rejected, by reasoning.** The same rule for HTLC transactions. If blocks take just under what a close's cap buys, they are the only ones that can split.

**Test.** `onchain/closes_split_below_accurate_estimate`.

**Still open.** If blocks take nearly what a close's cap buys and the estimate is higher, each split misses a block, and about half of 28 forwards are lost unless the reserve is [split](reserve_split.md) (`onchain/unsplit_reserve_delays_capped_claims`).
It needs [a split in advance](capped_close_blocks_later_forward.md).
