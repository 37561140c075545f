# After a failover, the gateway claimed a part of a refused payment

**Found by** a model-run test of the gateway.

**Symptom.** One part passed `RequestAllowance` and another was refused. After a failover the sender paid again, and the gateway recorded the preimage for the old part too, and closed its channel.

**Cause.** The acceptance was on the voters, but the refusal only in memory.

**Fix.** Before it returns a refusal, the gateway marks the refused part and then its accepted siblings on an update quorum. They stay refused, so a call that is repeated after a crash cannot pass without its siblings.

**Rejected.** Accepting a marked part again would need an order among one process's records, which a lying voter could otherwise replay.

**Cost.** Two synced rounds for a refusal that ends a payment. A part that is refused without an accepted sibling can still pass.

**Test.** `gateway/gateway_failover_revives_refused_payment`.
