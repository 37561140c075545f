# An unrelated refusal between two parts' calls lost one part

**Found by** a model-run test of the gateway.

**Symptom.** A small part passed, an unrelated HTLC was refused, and a large part passed. The caller fulfilled the small one and crashed. Nobody claimed the large one.

**Cause.** A refused part's preimage was recorded only for the refused parts.

**Fix.** It is recorded for the accepted parts too.

**Limit.** Fulfilling only the later part records nothing for the earlier one. Those calls equal a refused attempt and its retry, whose earlier part must not be claimed (`gateway/concurrent_refusal_keeps_accepted_part --control`).
`gateway/interleaved_refusal_loses_first_part` shows that loss, and was expected to fail until [one certified decision](../receipts.md) replaced these rules.

**Test.** `gateway/interleaved_refusal_loses_part`.
