# The wallet double-spent its own evicted funding

Model-run tests of the node and of on-chain resolution both found it. After an eviction, a second `channel open` spent the first funding's input. Both
commands exited with 0, and the first channel stayed `opening`.

**Cause.** The inputs' lease ended at the first broadcast. From then on only the mempool marked them as spent.

**Fix.** The lease lasts until the channel is ready or abandoned, and a starting node restores it before it resumes the slot. The gateway keeps it from a
successful `BroadcastFunding` until confirmation or a confirmed conflict, and `ListOutputs` shows it. Another process, or an earlier withdrawal, can still spend an input.
So the node also closes a channel once such a spend has `confirmation_depth` confirmations.

**Cost.** An evicted funding's inputs pay for no withdrawal or anchor spend of that process, like those of a funding in the mempool.

**Tests.** In `regressions/cases`: `node/evicted_funding_double_spend.py`, `onchain/evicted_funding_inputs_reused.py`,
`gateway/evicted_funding_inputs_reused.py` and `onchain/double_spent_funding_stays_opening.py`.

**Left.** Other processes lacked the lease; see [that fix](withdrawal_double_spends_evicted_funding.md).
