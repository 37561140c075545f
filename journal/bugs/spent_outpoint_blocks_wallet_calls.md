# One old outpoint blocked the wallet's calls

## How it showed

A model-run test of the gateway set up a channel on an outpoint that was spent 2,000 blocks earlier. `ListOutputs`, `Withdraw` and other channels'
`BroadcastFunding` returned `UNAVAILABLE` throughout the search.

## Cause

Each call waited until no search at all was running.

## Fix

A call waits for the tip, and for the wallet or the funding outputs that it reads. The node's `channel close --force` after `shutdown` had the same
wait, and uses `Follower::wait_for_outpoints` too.

## Tests

The report's case in `regressions/`.
