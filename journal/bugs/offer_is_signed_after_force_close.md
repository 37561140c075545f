# The gateway signed an offer after `ForceClose`

**Found by** a model-run test of the gateway.

**Symptom.** The amount was locked until the close was resolved. Nothing was lost.

**Cause.** Only a revocation checked for a close request.

**Fix.** A new commitment with an offer gets `ABORTED`. Validating the peer's commitment still succeeds, because it gives the peer nothing.

**Test.** The case `gateway/offer_is_signed_after_force_close`.
