# A gateway's claim revealed a preimage that no voter had

**Found by** a model-run test of the fix for [an unaccepted duplicate](claim_takes_unaccepted_duplicate.md), which introduced it.

**Symptom.** `RecordPreimage` returned `UNAVAILABLE`, and was not repeated. The gateway later claimed a 10,000 sat part and died. Nobody claimed the 490,000 sat part.

**Cause.** The resolver kept the preimage, but nothing repeated its record.

**Fix.** For each HTLC whose preimage is new to the resolver, the gateway repeats the record in the background, as the node does.

**Cost.** One more write for such an HTLC that is still live after half a second. A one-part fulfillment that is signed at once costs nothing.

**Second fix.** The attempts are half a second apart, or ten for a fulfilled part, so the gateway could sign a claim and die before the next one.
The client now sends every unfinished record of a preimage ahead of the requests that sign its claim, and does not wait for the responses.

**Tests.** `gateway/gateway_claim_loses_sibling_part`, and the client's `claim_is_signed_only_after_the_preimage_of_its_sibling_was_sent`.
