# `RequestAllowance` blocked other calls on its slot

**Found by** a model-run test of the gateway.

**How it showed.** With eight concurrent calls for an unconfirmed allowance, later calls exceeded their deadlines.

**Cause.** Each call held the slot's lock while it waited 10 s for the confirmation.

**Fix.** It waits without the lock, and then repeats all its checks under the lock. A call that waits so confirms the epoch twice.

**Test.** `gateway/unconfirmed_allowance_blocks_slot` in `regressions/cases`.
