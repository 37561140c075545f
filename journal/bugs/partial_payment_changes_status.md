# A partly paid payment exited with 0, and its repetition with 1

**Found by** a model-run test of payments and fundings through failovers.

**Symptom.** The peer fulfilled one of two parts, and failed the other. `pay` reported the payment as done.

**Cause.** The first run succeeded on any preimage, and a repetition only on the whole amount.

**Fix.** Both use `repeat_receipt`. Like a partial withdrawal, a partial payment exits with 1 and prints what was paid.

**Cost.** A program that took 0 for "the preimage is known" now finds that preimage in the error.

**Test.** The case `operator/partial_payment_changes_status`.
