# A peer can cause a search of old blocks

**Found by** a model-run reading of the code.

**Symptom.** If a peer names an output that was spent long ago as its funding, each process reads the blocks since that spend, once. No other channel waits for it.

**Cause.** The follower watches outpoints, and does not know which script a channel expects.

**Open;** no fix was built. The look-up could compare the output's script first. But several slots can name one outpoint, so the stored index would need each one's script.

**Tests.** `foreign_funding_outpoint_causes_no_long_search` is expected to fail.
