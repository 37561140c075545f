# A node or gateway whose bitcoind lagged missed a forward's outcome on chain

**Found by** a model-run check of [earlier fixes](format_6_fix_check.md).

**Symptom.** The gateway sent no `htlc_fulfilled` for a forward that the next peer had claimed on chain. Neither it nor the node failed back a forward of at least `small_forward_sat`
that a watchtower had timed out, so the sender could close its channel.

**Cause.** Only the resolver reported those outcomes, from the process's own ledger view. The node polled the recorded preimages, but the gateway did not. The client also rejected a fail-back whose evidence its own view lacked.

**Fix.** One task in `onchain` serves both while their view is behind that of K voters. It reports each recorded preimage. For each expired route it asks the voters with `CheckRelease`, once for the point of each
unrevoked commitment, and reports the evidence that an update quorum accepts. The client leaves that check to the voters' `CheckStep`, so their rules are unchanged.

Proposing the fail-back on suspicion was rejected: each "not yet" would block the incoming channel for the request's timeout.

**Cost.** A new request, sent only during a lag. A forward that the close lacks is failed at its expiry, not at the close's depth. After a breach it waits until every output of its amount is spent.
The node's own payments still wait for its bitcoind, because they have no deadline.

**Tests.** The cases `node/lagging_node_misses_onchain_timeout`, `gateway/lagging_gateway_misses_onchain_timeout` and `gateway/lagging_gateway_writes_off_claimed_forward`, which now requires the event.
