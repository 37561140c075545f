# A hash was paid twice after a move of the allowance table

**Found by** a model-run test of the operator's tools.

**Symptom.** After the runbook for a compromised node, the new host paid a hash that the old one had paid seconds earlier.

**Cause.** `pay` read only the current table's charges.

**Fix.** The [payment records](lost_history_pays_twice.md) stay on slot 0 wherever the table is.

**Test.** The case `operator/table_move_repeats_payment`.
