# A stalled split, and the limit to half of the reserve, blocked honest claims (partly open)

**Found by** a model-run test of [the split](reserve_split.md), which had caused them. Each case has an empty wallet.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A force close never confirmed. | No watchtower bumped a split without an open channel, or above 25,000 sat without an allowance. | It does while a claim waits for an input. | `onchain/pending_split_blocks_force_close` |
| A forward of 40,000 sat was lost. | The split stalled at twice the estimate, with a fee above that forward's cap. | It rises further while a claim waits. | `onchain/pending_split_loses_small_forward` |
| `recover sweep` closed nothing. | A close without a deadline replaced no split. | A recovery's claim replaces one that has missed a block. | `operator/pending_split_blocks_recovery` |
| Capped claims expired beside free outputs. | They got only half of a split reserve. | That limit starts at 1,000 vB. | `onchain/stuck_closes_starve_capped_claim` |

**Still open.**

- A close of 1,000 vB that is capped below an overstated estimate still expires if stuck closes hold half (`onchain/stuck_closes_starve_heavy_close`). A watchtower cannot tell it from a decoy.
- 32 forwards of 100,000 sat on four outputs, at an estimate of 177 sat/vB and blocks at 150, are at the limit of how fast outputs multiply. Some expired in 3 of 5 runs before this fix,
  in 1 of 5 after it, and in 0 of 4 before the split existed. The outcome varies, so CI has no such case.
- By reading: if allowances take the rest of the reserve while a split is pending, only a close's share can pay for its bump.
