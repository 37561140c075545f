# A spent funding outpoint causes a search of old blocks

**Found by** a model-run reading of the code.

**Symptom.** If a channel names an output that was spent long ago as its funding, each process reads the blocks since that spend, once. No other channel waits for it.

**Cause.** The follower watches outpoints, and does not know which script a channel expects.

**Fix, for peers.** The node and the gateway look the outpoint up before they accept a peer's channel, and refuse a spent one. That adds one or two calls to an opening.

**Open** for a hostile node, and if that look-up fails or takes over 2 s. Comparing the script in the follower was rejected by reasoning: several slots can name one outpoint,
so a foreign slot could make the history of a real channel count as known.

**Tests.** The case `gateway/spent_funding_outpoint_is_accepted`. `foreign_funding_outpoint_causes_no_long_search` is expected to fail.
