# A recovery paid the fee reserve to itself in every block

**Found by** a model-run test of the operator's tools.

**Symptom.** With the cluster's own reserve as the destination, a sweep paid 224,300 sat of fees in 40 blocks, and did not end.

**Cause.** Consoles refused only the wallet's script, but the payout spends both accounts.

**Fix.** A plan with either script is invalid. A withdrawal to the reserve stays allowed.

**Test.** The case `operator/recovery_to_fee_reserve_never_ends`.
