# `wallet withdraw` double-spends a stopped node's evicted funding (open)

A model-run test of the fix of `evicted_funding_inputs_reused.md` found it; 5aad9f0 has it too. `channel open` exited with 0, and the channel is never funded.
No funds are lost.

**Cause.** `withdraw_without_node` starts a wallet without the leases of the funding plans in the node's log.

**Fix.** None was attempted, for lack of time. The command should restore those leases.

**Test.** `regressions/cases/onchain/withdrawal_double_spends_evicted_funding.py`, an expected failure.
