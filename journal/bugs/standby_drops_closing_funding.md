# A standby dropped the evicted funding of a force-closing channel

**Found by** a model-run test of payments and fundings through failovers.

**Symptom.** A node without `data/client` never rebroadcast the funding, and the channel stayed `closing`.

**Cause.** A force close cancels a funding that no mempool has accepted, and only the local log recorded the acceptance.

**Fix.** After a broadcast, a step sets `FundingTerms::is_broadcast` on the voters. It runs in its own task, so that no rebroadcast waits for an update quorum.
If the node is lost before that step, a standby still cancels the funding of a force-closing channel, which loses nothing. Recording the cancellation instead was rejected by reasoning: a lost step would then fund a cancelled channel.

**Cost.** One step for each channel that the node funds.

**Test.** The case `onchain/standby_drops_closing_funding`.
