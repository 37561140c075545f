# One failed call closed a channel whose funding was in the mempool

**Found by** a model-run test of the connectors.

**Symptom.** After 2,016 blocks in the mempool, one failed `getmempoolentry` made the channel `closed`. Its funding then confirmed.

**Cause.** The node took any failure of the fee bump for the funding's absence.

**Fix.** From the timeout on, only a successful read of the mempool that lacks the funding abandons the channel.

**Test.** The case `onchain/one_ledger_error_abandons_funding`.
