# A table's step in flight blocked every rotation

**Found by** a model-run reading of the seal check.

**Symptom.** Without witnesses, a device that was lost during a step on the allowance or payment table could never be replaced, so no update was possible again.

**Cause.** The step needs every voter, and a table cannot be closed. The seals refused it, because the lost device may have completed its certificate.

**Fix.** If no update quorum continues, the manifest records the table's sealed step count, and the old roster's later certificates on that slot are void.
A table's step has no outputs, and any K signers include an honest continuing voter, whose seal shows that it never used the hidden state.
That does not cover [a payment's record](rotation_voids_payment_record.md), which no voter checks.
Keeping the voters locked on the step was rejected: its attached checks and approvals are of the old roster, so the next one could not finish it.

**Tests.** `device_that_is_lost_during_a_table_step_is_replaced_without_witnesses`, `hidden_table_step_neither_blocks_a_rotation_nor_counts_after_it`.
