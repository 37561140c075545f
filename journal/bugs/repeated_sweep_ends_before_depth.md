# A repeated `recover sweep` ended while its payout had one confirmation

**Found by** a model-run test of the operator's tools.

**Symptom.** It exited with 0. A reorganization and an eviction then left all funds in the wallet.

**Cause.** It waited for `confirmation_depth` only if the same process had seen the payout unconfirmed.

**Fix.** Before it ends, `sweep` looks for a payout in the blocks that are not at depth. It does not rely on the ledger index, which a new directory lacks.

**Cost.** It reads `confirmation_depth` - 1 blocks. A foreign transaction with a payout's form delays the end once, by as many blocks.

**Test.** The case `operator/repeated_sweep_ends_before_depth`.
