# A refused `BroadcastFunding` kept its charge

**Found by** a model-run test of the connectors.

**Symptom.** After a conflict in the mempool or a rejection by the ledger, the call returned `FAILED_PRECONDITION`, but the funding counted against `daily_fee_limit_sat`.

**Cause.** Both were detected after the signature, which certifies the charge.

**Fix.** Spent inputs are refused before signing. Every later failure is `UNAVAILABLE`, which may have had an effect.

**Cost.** A funding that the ledger keeps rejecting gets `UNAVAILABLE` until an input is spent or the channel times out. Its charge stays, because the signature exists.

**Tests.** The cases `gateway/refused_broadcast_keeps_charge` and `gateway/rejected_broadcast_promises_no_change`.
