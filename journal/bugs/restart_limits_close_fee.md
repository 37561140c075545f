# A close's fee stopped at 117,000 sat

**Found by** a model-run test of the reserve. [An earlier fix](slow-claim-gets-no-sole-output.md) had caused it.

**Symptom.** The wallet is empty, and the reserve has one output. Blocks take 110 sat/vB, and the estimate is 350. After the watchtowers' restart, a close with a cap of 400,000 sat stayed at 117,000 sat, and its paid forward was lost.

**Cause.** A claim whose cap is below the estimate was limited so that others could replace it. Only the process that had broadcast it without that limit knew to exempt it, and nothing ended the limit.

**Fix.** That memory is deleted. The limit ends at the claim's deadline if no other claim is in time, and in its last three blocks if none ranks higher (`may_block_others`).

**Cost.** With an accurate estimate, such a claim now pays its cap without confirming, and [can block later claims](capped_claim_keeps_input.md). A hostile node can arrange that without a fee rise.
That gains it more than [a filled commitment](fee-above-the-share.md): [a forward of any size](capped_close_blocks_later_forward.md), if the fee is above about 500,000 sat. A claim that was broadcast before a fee rise now also waits at 117,000 sat until the limit ends, which [lost small forwards](limited_close_blocks_small_forwards.md).

| Rejected, by reasoning | Why |
|---|---|
| The limit holds while other channels have larger shares | A busy node always has them, so it would keep the loss. A hostile node would forward after the fee is paid. |
| A higher fixed limit | It only moves the loss. |
| A separate transaction that splits off an output for the claim | It would serve both claims. But devices sign no such transaction, and fee locks, shares and the history would have to count it. |

**Tests.** `onchain/restart_limits_close_fee`, `close_below_an_overstated_estimate_pays_its_cap_by_its_deadline` and `only_a_due_claim_that_no_other_outranks_may_block_others`.
