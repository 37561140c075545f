# Rolling wipes lost the offer statements

**Found by** a model-run reading of the restart.

**Symptom.** While a peer owed its revocation, each voter was wiped and rebuilt in turn. The node then lost its log and a sign check turned false, so the revocation could not be stored.

**Cause.** The node copied the statements only when it got them, and at its start.

**Fix.** It also sends them on each connection, once that voter has started.

**Test.** `statements_survive_rolling_wipes_and_then_the_loss_of_the_log`.
