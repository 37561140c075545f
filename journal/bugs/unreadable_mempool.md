# Failing mempool calls hid pins and delayed penalties

**Found by** a model-run reading of the code.

**Symptom.** Without `gettxspendingprevout`, a pinned preimage was never read, and one conflict kept a whole batch of penalties out. Without `getmempoolentry`,
a rejected claim was repeated at the same fee for good. Each hanging call cost 30 s.

**Cause.** A failed read counted as an empty mempool, and only an accepted claim counted as an attempt.

**Fix.** The client then indexes the whole mempool (`getrawmempool`). If that fails too, a rejected batch of sweeps is split, and a rejection counts as an attempt, so the fee escalates.
After a timeout, a mempool or fee method fails at once until a background probe gets an answer.

**Cost.** One read of each mempool transaction, and their inputs in memory, only while the call fails.

**Wrong guess.** The restored `failed_calls_block_no_penalty` passed once without the fix, because its conflict depends on a race. `hidden_conflict_delays_no_other_penalty_of_its_batch` does not.

**Tests.** `pinning::faulty_ledger`, `failed_calls_block_no_penalty` (again without a block), `mempool_spenders_are_found_while_their_call_fails`, `hanging_mempool_and_fee_calls_delay_only_their_first_caller`.
