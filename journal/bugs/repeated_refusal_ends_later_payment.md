# A repeated refusal ended a later payment

**Found by** a model-run test of the gateway.

**Symptom.** The caller repeated `RequestAllowance` for a part of a refused attempt, and fulfilled one part of the next attempt. The other part got no preimage record, and nobody claimed it.

**Cause.** Each refusal ended all accepted parts with the hash.

**Fix.** A part's refusal ends a payment only the first time. A repetition only repeats the writes for the refused parts.
A preimage for a refused part is recorded for all refused parts with its hash, because an unrelated HTLC's refusal can race with a fulfillment.

**Limit, by reading.** A part that passes between two refusals of its sibling is a later payment, and stays accepted until the caller fails it.
A restart around a refusal is [another bug](restart_around_refused_part.md).

**Test.** `gateway/repeated_refusal_ends_later_payment` and `gateway/unrelated_refusal_loses_parts`.
