# A restarted gateway misjudged which parts were accepted

**Found by** model-run tests of the gateway.

**Symptom.** Two parts passed `RequestAllowance`, and the gateway restarted. `RecordPreimage` for one left the other without a record.

**Cause.** The set of accepted parts was only in memory.

**Failed attempt.** The gateway took each HTLC with an allowance as accepted. But it requests one for every new HTLC, so it claimed a duplicate that its caller meant to fail, and closed that channel. It also missed trimmed parts, which need no allowance.

**Fix.** `RequestAllowance` stores the acceptance on an update quorum, as a receipt without a preimage. A later process reads it before it records a preimage for that hash. A routed HTLC is no part.
A [later fix](gateway_failover_revives_refused_payment.md) stores refusals too.

**Cost.** One synced round in each first `RequestAllowance` of a part.

**Tests.** The cases `gateway/gateway_restart_forgets_parts`, `gateway/gateway_restart_forgets_trimmed_part` and `gateway/gateway_restart_accepts_unrequested_htlc`.
