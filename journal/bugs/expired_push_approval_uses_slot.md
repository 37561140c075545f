# An expired push approval used up its slot

**Found by** a model-run test of the [fix](expired_withdrawal_pays_twice.md) that caused it.

**Symptom.** After `channel open` with an expired approval, a new approval for that slot failed.

**Cause.** That fix removed the expiry check from all commands, and the voters' refusal ends the reservation.

**Fix.** `channel open`, which is not repeatable, checks the expiry again.

**Test.** The case `operator/expired_push_approval_uses_slot`.
