# A reorganized mutual close below the mempool's minimum stalled

A model-run test of the fix of `reorganized_mutual_close_replaced.md` found it. Nothing spent the funding output, `channel close` exited with 1, and the
peer's `channel_reestablish` got `error`.

**Cause.** The first confirmation ended the channel's negotiation for good. Before that fix, a force close hid this.

**Fix.** If only a spend ended the negotiation and the funding output is unspent again, the channel's task resumes it until the next spend. Negotiating until
`confirmation_depth`, as the finder proposed, would have changed every mutual close.

**Cost.** The node drops that peer's connection once, because only a new one exchanges nonces.

**Test.** `regressions/cases/onchain/reorganized_mutual_close_stalls.py`.

**Open, by reading.** A `channel_reestablish` that arrives while the close is still in a block gets `error`.
