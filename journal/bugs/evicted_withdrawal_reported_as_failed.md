# An evicted withdrawal was reported as failed

**Found by** a model-run test of the operator's tools.

**Symptom.** The mempool evicted a withdrawal and rejected its repetition, which exited with 1. A miner then confirmed the first transaction, so a new proposal would have paid twice.

**Cause.** A run took its own failure for that of every run.

**Fix.** Only a conflict at `confirmation_depth` is final. Any other refusal gives exit status 3, or UNAVAILABLE, with its cause. A record of signed withdrawals on the devices was rejected
by reasoning: K-1 liars and one silent device could hide it.

**Cost.** A refused first run exits with 3 too. [An attempt to avoid that](refused_withdrawal_stays_pending.md) paid twice.

**Test.** The case `operator/evicted_withdrawal_reported_as_failed`.
