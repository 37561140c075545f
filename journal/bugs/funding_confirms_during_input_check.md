# `BroadcastFunding` refused a funding that had just confirmed

**Found by** a model-run test of [an earlier fix](refused_broadcast_keeps_charge.md), which had caused it.

**Symptom.** The funding's block arrived during the call, which returned `FAILED_PRECONDITION` for a spent input. A caller could take that for a double spend.

**Cause.** The test for spent inputs also matched the funding's own spend.

**Fix.** After an error, the gateway looks for the funding output again. The node only repeats the call after an error.

**Test.** `gateway/funding_confirms_during_input_check`.
