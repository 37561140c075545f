# A restarted node funded an abandoned channel

**Found by** a model-run test of payments and fundings through failovers.

**Symptom.** The mempool rejected our funding for 2,016 blocks, and the channel became `closed`. A restarted node or a standby then broadcast it, although the peer may have forgotten the channel.

**Cause.** The channel's task broadcast before it checked the timeout, and an accepted funding suspends the timeout.

**Fix.** From the timeout on, and while the height is unknown, the node only bumps a funding that the mempool has. So does [the gateway](gateway_funding_reservations.md).

**Cost.** A rebroadcast waits for a current ledger view. A funding that is evicted after 2,016 blocks is abandoned.

**Test.** The case `onchain/restart_funds_abandoned_channel`.
