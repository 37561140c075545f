# A close that could not confirm held the reserve's only output (partly open)

**Found by** model-run tests of [the limits on a capped close](capped_close_blocks_later_forward.md).

**Symptom.** With an empty wallet, a close at its cap stayed unconfirmed, and a later forward had no fee input. A hostile node could cause that at a constant feerate.

**Cause.** An unconfirmed fee holds its whole input, and devices signed a split only as part of a claim.

**Fix.** A watchtower splits large outputs in advance. Claims of 1,000 vB whose cap is below the estimate leave half of a split reserve, also in their last blocks.

**Cost.** About 1,060 vB for each large deposit; `LnquorumFeeReserveLow` therefore fires below 95% of the limit. Under an overstated estimate, an honest capped claim no longer gets the other half.
While a split is unconfirmed, `propose` omits its input, and a close without a deadline can wait for it. [Later](split_before_close.md) [fixes](pending_split_blocks_claims.md) cover small reserves, full tables and stalled splits.

**Failed attempts.**

- With the split alone, one decoy for each output still stole a forward.
- The first version took a pending withdrawal to the reserve's own address for a split, and replaced it.
- A recovery paid for an underpaying split once for each output: 1,322,500 sat at 50 sat/vB. One child now does (`operator/payout_overpays_for_pending_split`).

**Still open.**

| Loss | Expected failure |
|---|---|
| A split would cost over 2% of its input, or that is below 200,000 sat. | `onchain/decoy_close_blocks_reserve_below_split_fee` |
| No split confirms. | `onchain/unsplit_reserve_limits_large_close`, `onchain/unsplit_reserve_delays_capped_claims` |
| Closes whose caps buy the estimate take every output, and blocks take more. | `onchain/understated_estimate_admits_decoy_closes` |
| Stuck closes hold half, and a close of 1,000 vB is capped below an overstated estimate. | `onchain/stuck_closes_starve_heavy_close` |

By reading, two watchtowers that choose inputs in the same second can also exceed the half.

| Rejected, by reasoning | Why |
|---|---|
| A fee lock counts a capped claim's whole input | It misses a forward whose allowance came first. Locks count once for each watchtower, so one such claim would stop all forwards and all fees above a share. |
| Confirmations leave room for the split's fee | A hostile node can spend that room on the close of an idle channel, which has the first choice of inputs. |

Not tried: let an output that needs a split back no allowance. A hostile node would then gain nothing from a delay, but a deposit would back nothing until its split confirms.

**Tests.** `hostile_node::reserve_split`, `split_of_the_reserve_is_reported_by_withdraw_and_in_the_history`, `forward_is_claimed_beside_a_capped_close_whose_fee_exceeds_half_of_it`,
`onchain/decoy_close_blocks_subsequent_forward`, `onchain/decoy_closes_occupy_each_output`, `onchain/overstated_estimate_limits_large_close` and `onchain/capped_claims_outnumber_outputs`.

Tests of the rules for a sole output have the ledger reject splits (`simsetsplitrejection`). Without that, 14 tests of `onchain::pinning` fail: eight bounds on fees, which then include
the split's, two counts that assume the deposited outputs, and four waits for an anchor spend, in which no block confirms the split.
