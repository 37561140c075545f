# A close that could not confirm blocked a larger forward (partly open)

**Found by** a model-run test of [an earlier fix](restart_limits_close_fee.md), which had caused it.

**Symptom.** The wallet is empty, the reserve has one output, and the feerate is constant. A close pays its cap of 550,000 sat, and does not confirm. A paid forward of 2,000,000 sat expires ten blocks later, and is lost.
An honest node needs 380 sat/vB for that, and a hostile one 60.

**Cause.** The close yielded only to claims whose close had begun. And the feerate cap lets no claim replace over about 506,000 sat, whatever its stake.

**Fix.** While another HTLC has a share above its cap, a claim whose cap is below the estimate pays at most 461,000 sat, which one HTLC transaction can replace. A replacement may pay more if half of the reserve stays free.

**Failed attempt.** The first version was also exempt while half was free. With two outputs, two watchtowers each took one in the same moment.

**Still open.**

- While the reserve is not [split](reserve_split.md), a larger forward that is signed after the fee is lost. So is a limited close that needs over 461,000 sat under an overstated estimate, which is this fix's cost.
- Before Core 31, a replacement must also exceed [the holder's own feerate](capped_claim_keeps_input.md).

| Rejected, by reasoning | Why |
|---|---|
| The limit holds without a larger HTLC | It stops the hostile order, but an honest node could lose its only forward. |
| The first fee splits the reserve | Its outputs are unusable until it confirms, and this close never does. |

**Tests.** `onchain/capped_close_blocks_later_forward`, `onchain/capped_closes_block_both_outputs` and `onchain/decoy_close_blocks_pending_forward`.
