# A spent funding outpoint causes a search of old blocks

**Found by** a model-run reading of the code.

**Symptom.** If a channel names an output that was spent long ago as its funding, each process reads the blocks since that spend, once. No other channel waits for it.

**Cause.** The follower watches outpoints, and does not know which script a channel expects.

**Fix, for peers.** The node and the gateway look the outpoint up before they accept a peer's channel, and refuse a spent one. That adds one or two calls to an opening.
At first the opening passed if the look-up failed or took over 2 s. It is now refused for the time being, after at most 10 s.

**A limit** for a hostile node. Comparing the script in the follower was rejected by reasoning: several slots can name one outpoint,
so a foreign slot could make the history of a real channel count as known.

**Tests.** The cases `gateway/spent_funding_outpoint_is_accepted` and `gateway/failed_lookup_accepts_funding_outpoint`. `foreign_funding_outpoint_causes_no_long_search` is expected to fail.
