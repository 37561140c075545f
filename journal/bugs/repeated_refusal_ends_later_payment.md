# A repeated refusal ended a later payment

**Found by** a model-run test of the gateway.

**Symptom.** The caller repeated `RequestAllowance` for a part of a refused attempt, and fulfilled one part of the next attempt. The other part got no preimage record, and nobody claimed it.

**Cause.** Each refusal ended all accepted parts with the hash.

**Fix.** A part's refusal ends a payment only the first time. A repetition only repeats the writes for the refused parts.
A preimage for a refused part is recorded for all refused parts with its hash, because an unrelated HTLC's refusal can race with a fulfillment.

**Limits, by reading.** If the gateway crashes between the writes for the refused part and for its siblings, those stay accepted until the caller fails them. So does a part that passes between two refusals of its sibling.
A refusal that ended no payment is only in memory, so its first repetition after a restart ends a payment, which the caller may then fail.

**Test.** `gateway/repeated_refusal_ends_later_payment` and `gateway/unrelated_refusal_loses_parts`.
