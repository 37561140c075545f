# `status` advised raising a limit that did not bind

**Found by** a model-run test of the reserve.

**Symptom.** Without witnesses and with two watchtowers, a reserve of 300,000 sat backs nothing. `status` advised raising `fee_reserve_sat`, and did not name the minimum locks.

**Cause.** One remedy served both bounds, the balance and the limit.

**Fix.** If the balance is the bound, `status` names it and the locks, and advises only a deposit.

**Test.** `reserve_below_its_limit_needs_only_a_deposit_and_names_the_minimum_locks`.
