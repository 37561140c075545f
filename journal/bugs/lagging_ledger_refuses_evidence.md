# A gateway with a lagging bitcoind refused valid evidence

**Found by** a model's reading of the gateway.

**Symptom.** A standby answered `unroute_htlc` with `FAILED_PRECONDITION`, so its caller would drop the fail-back.

**Cause.** The gateway took its own bitcoind's tip for the ledger's.

**Fix.** Its view counts as current only at the height that K voters report, so such calls, and the wallet's, return `UNAVAILABLE`.

**Test.** The case `gateway/lagging_ledger_refuses_evidence`.
