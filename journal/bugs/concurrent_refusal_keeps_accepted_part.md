# A concurrent refusal left a part accepted

**Found by** a model-run test of the gateway.

**Symptom.** Of two concurrent `RequestAllowance` calls, one was refused and one passed. The sender paid again, and the gateway claimed the old part too.

**Cause.** The refusal returned while the acceptance was being written, so it found no sibling.

**Fix.** A refusal also ends the parts whose call is in flight or has returned `UNAVAILABLE`.

**Test.** `gateway/concurrent_refusal_keeps_accepted_part`. Without the fix, it fails only in the runs in which the refusal returns first.
