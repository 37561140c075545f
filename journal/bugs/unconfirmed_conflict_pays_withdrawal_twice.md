# An unconfirmed conflict was reported as final

**Found by** a model-run test of the first fix for payouts. `5aad9f0` has it too.

**Symptom.** The mempool evicted a withdrawal, and a second one took its input. A repetition exited with 1, the operator proposed again, and a miner confirmed the first as well.

**Cause.** A conflict in the mempool counted as final. The first fix assumed that a replaced transaction is gone within seconds, and overlooked eviction.

**Fix.** The status is 1 only once every part has a spend at `confirmation_depth`, and otherwise 3.

**Cost.** A withdrawal that was never broadcast gets 3 too, because nothing records that. `withdrawal_pays_nothing_if_another_transaction_has_spent_one_of_its_inputs` expected 1.

**Test.** The case `operator/unconfirmed_conflict_pays_withdrawal_twice`.
