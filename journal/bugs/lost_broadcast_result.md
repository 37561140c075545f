# A broadcast without a result counted as failed

**Found by** a model-run reading of the code, and a model-run test of the clients' record.

**Symptom.** A watchtower paid for two closes with a daily limit for one. `channel close --force` exited with 3 although the mempool had the commitment.

**Cause.** Every error refunded the fee budget, and ended the request.

**Fix.** Only a definite rejection refunds. After an error of the ledger, a requested close runs one more pass, which also finds a watchtower's broadcast.

**Tests.** `broadcast_whose_result_is_lost_counts_toward_the_daily_limit`, `force_close_succeeds_if_the_mempool_has_the_commitment_after_a_failed_broadcast`.
