# A forbidden funding was `UNAVAILABLE` forever

**Found by** a model-run test of recent fixes.

**Symptom.** After an amendment forbade a channel's terms, every `SignFunding` and `BroadcastFunding` told the caller to repeat it.

**Cause.** The fix of `refused_funding_keeps_charge` assumed that the client makes all of the devices' checks. It checked neither the terms, nor the daily limit of a charge that was already certified.

**Fix.** The client makes both checks before the charge.

**Test.** The case `gateway/refused_funding_stays_unavailable`.
