# A preimage that could not be forgotten delayed fail-backs

**Found by** a model-run reading of the code.

**Symptom.** After an incoming HTLC was abandoned on chain, steps of the outgoing channel deferred its fail-backs by 1 s, without end.

**Cause.** A rejected `ForgetPreimage` started the deferral of all updates that rest on evidence.

**Fix.** Cleanup has its own deferral.

**Tests.** `rejected_cleanup_delays_no_failure_of_a_forward`.
