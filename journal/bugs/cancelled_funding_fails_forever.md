# A cancelled funding made every watchtower fail

A model-run test of on-chain resolution found it. 2,100 blocks after `channel close --force` had cancelled an unbroadcast funding, `status` still said "can only PARTLY close".

**Cause.** The resolver took "no spend" for "open". It kept signing anchor spends, and counted each missing input as a failure.

**Fix.** If both the view and bitcoind lack the funding output, the pass ends without a failure, and repeats at the next block. That includes an output
with the wrong script or amount, and a zero-fee commitment whose funding is still in the mempool. A failed read counts as funded. The node still stores the close request at the voters, because a broadcast
that reported an error may have been relayed.

**Cost.** Up to three ledger calls a pass for each such channel.

**Test.** `regressions/cases/onchain/cancelled_funding_fails_forever.py`.
