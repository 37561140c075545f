# A refused funding said that nothing had changed

**Found by** a model's reading of the gateway.

**Symptom.** If the devices had an amendment before the gateway, `SignFunding` returned `FAILED_PRECONDITION` after its charge was certified.

**Cause.** The charge precedes the signature, and cannot be refunded, because no voter can tell that no device has signed.

**Fix.** The client reports the devices' refusal of a funding as unavailable, which may have had an effect. Its own checks refuse the repetition before any charge.

**Test.** The case `gateway/refused_funding_keeps_charge`. It fails unless one of its attempts reaches the devices' refusal.
