# A pending split of the reserve stalled `sweep`, and paid a superseded destination

**Found by** a model-run test of the recovery's payouts. The [split](reserve_split.md) introduced it.

**Symptom.** With a split pending at 1 sat/vB and an estimate of 200, `sweep` did not end. After a new plan, 1,268,939 sat went to the previous destination.

**Cause.** The payout was a child of the split. Its cap depends on its own weight, so the package reached 154 sat/vB, and no fee could replace the child.

**Fix.** The payout replaces an underpaying split, as it does a funding. The reserve is paid out only when no planned channel has a pending HTLC, so it evicts no such claim.

**Tests.** `operator/pending_split_stalls_payout`. `operator/payout_overpays_for_pending_split` now also accepts a replacement, under the same fee limit.
