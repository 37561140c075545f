# A decoy close took the reserve before its split, or under a low estimate (partly open)

**Found by** a model-run review of [the split](reserve_split.md).

**Symptom.** With an empty wallet, closes that never confirmed held every output, and a paid forward was lost. A hostile node had taken the whole deposit as allowances,
or the reserve was below 2,000,000 sat, or the estimate was 50 sat/vB while blocks took 60.

**Cause.** Only the unshared reserve paid for a split, and only in advance. A close whose cap buys the estimate has no limit on its inputs.

**Fix.** A close whose cap buys less than twice the estimate first splits an input above a third of the reserve, from its own source, which can be its share.
Voters have no new rule, so an upgrade or a stopped watchtower refuses no forward.

**Cost.** Without a wallet output, such a close waits one block for each split. A split can take a quarter of its share.

**Failed attempts** against the low estimate, for closes of 1,000 vB whose caps buy less than twice that.

- They had to leave a quarter of the balance. Two watchtowers chose inputs in the same moment, and took all three outputs.
- They had to leave the largest free output. The forward was claimed in one run, and lost in one under load. By reading, a decoy that ranks higher can still replace the forward's close, and take that output.

| Rejected, by reasoning | Why |
|---|---|
| Voters keep the split's fee out of the allowances | A close that already waits takes a new deposit before its split, without any allowance. |
| An output backs allowances only once it is split | Each deposit and the upgrade would stop forwards until a watchtower's split confirms. |

**Still open.** Each case needs an empty wallet, and loses at most the forwards in flight: four times the lesser of the balance and `fee_reserve_sat`.

- A split at f sat/vB needs an output of 200,000 sat and about 12,200 f sat, because devices sign 2% (`onchain/decoy_close_blocks_reserve_below_split_fee`).
- Blocks take more than the estimate, and closes whose caps buy it hold every output (`onchain/understated_estimate_admits_decoy_closes`).
- No split confirms (`onchain/unsplit_reserve_*`, whose ledger rejects splits; unchanged, and no further fix was built). A sole output serves one unconfirmed fee, and a signed fee cannot be lowered.
  So a close above 461,000 sat either is refused, or can block the larger forward. And at its cap, a close cannot pay for the outputs that 27 others need.
- By reading: a close under 1,000 vB need not leave half, and blocks forwards below about twice its fee. So does one whose cap is below four times a split's fee.
- By reading: the deduction from a share is in memory. After a restart, or at a watchtower that missed the split, all shares together can exceed the balance by that fee.

**Tests.** `forward_is_claimed_beside_a_capped_close_if_allowances_prevent_the_split` and `onchain/decoy_close_blocks_small_reserve`.
