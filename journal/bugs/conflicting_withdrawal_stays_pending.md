# A partly paid withdrawal stayed pending forever

**Found by** a model-run test of the [fix](unconfirmed_conflict_pays_withdrawal_twice.md) that caused it.

**Symptom.** With one part paid, one in conflict and one evicted, `wallet withdraw` still exited with 3 after 200 blocks.

**Cause.** The outcome waited for a spend of every part, but a conflict stopped the broadcast of the evicted one.

**Fix.** Once the ledger has any part, the others are broadcast despite a conflict.

**Test.** The case `operator/conflicting_withdrawal_stays_pending`. It now repeats the command once before the blocks, because no run can be final while a part is unspent.
