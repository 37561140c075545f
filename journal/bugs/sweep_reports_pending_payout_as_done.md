# `sweep` exited with 0 while a payout was unconfirmed

**Found by** a model-run test of the [fix for small payouts](small_payout_waits_and_stalls.md), which introduced it.

**Symptom.** `sweep` printed `Recovery is incomplete`, and exited with 0, which means done. The destination had received nothing.

**Cause.** The command returned success whenever the sweep ended.

**Fix.** It exits with 3 if it names an unconfirmed payout.

**Tests.** `operator/sweep_reports_pending_payout_as_done`, and `operator/sweep_waits_for_irreplaceable_payout`, which had asserted 0.
