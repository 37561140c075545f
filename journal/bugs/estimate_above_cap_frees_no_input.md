# No input was freed at an estimate above the cap

A model-run test of the on-chain programs found this.

## How it showed

Eight closes at 1 to 5 sat/vB held the reserve. Blocks took 100 sat/vB, and the estimate was 600, above the cap of 500. The peer timed out 800,000 sat.

## Cause

A claim skipped every holder if it could not pay the estimate itself, and then requested no bump either.

## Fix

`compute_preemption_feerate` limits the feerate to the claim's cap, and skips only a holder that pays as much. The cost is that a capped claim can replace a close and still not confirm.

The first test of that fix still lost its forward, with the reserve's only output free: a claim below the estimate could occupy only half of the reserve. An urgent one may now
exceed that, unless it could pin the output (`may_pin_input`). A hostile node could otherwise block real claims with a large, slow close. So a claim whose cap is above 117,000 sat,
but buys neither the estimate nor `max_bump_feerate_per_kw`, gets a sole output only [at a lower fee](slow-claim-gets-no-sole-output.md).

## Tests

`regressions/cases/onchain/estimate_above_cap_frees_no_input.py`; `urgent_claim_replaces_a_slow_withdrawal_at_an_estimate_above_its_cap`.
