# A restarted gateway recorded a preimage for one part only

**Found by** a model-run test of the gateway.

**Symptom.** Two parts passed `RequestAllowance`, and the gateway restarted. `RecordPreimage` for one left the other without a record.

**Cause.** The set of accepted parts was only in memory.

**Fix.** At its start the gateway takes each unrouted incoming HTLC with a certified allowance as accepted.
It also takes each irrevocable one that needs no allowance, because a fulfillment of that part reveals the preimage of the others. A part whose sibling was refused is restored until the node fails it.

**Tests.** The cases `gateway/gateway_restart_forgets_parts` and `gateway/gateway_restart_forgets_trimmed_part`.
