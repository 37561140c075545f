# A lagging node or gateway offered an expired forward

**Found by** a model-run test of the connectors.

**Symptom.** A node 24 blocks behind recorded a forward that had expired, and the outgoing channel was force closed. A gateway 17 blocks behind answered such an offer with `UNAVAILABLE` each time.

**Cause.** Both measured the expiry margin only from their own bitcoind's height.

**Fix.** They also measure it from the height that K voters report, which K-1 cannot raise. The node counts the expiries of its probes and payments from the higher of the two.

**Tests.** The cases `node/lagging_node_offers_expired_forward` and `gateway/lagging_gateway_offers_expired_forward`.
