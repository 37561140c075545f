# Nobody claimed the rest of an invoice whose preimage had been in the mempool

**Found by** a model-run test of the [receipt verdict](receipt_invariant.md), which introduced it.

**Symptom.** The payer's timeout replaced a watchtower's claim of a 10,000 sat part. After a restart, the watchtower did not claim the 490,000 sat part.

**Cause.** Only the watchtower's memory knew of the claim. The expired part made the complete record undetermined.

**Fix.** The parts' expiries are judged at the height of the first confirmed close of a part's channel. If the record is complete and a claim was possible then,
it may have been broadcast, so every reader claims the other parts. The evidence is on the ledger, so no restart loses it.

**Cost.** No reader could tell a replaced claim from none, so [an unused preimage left too](early_close_reveals_unpaid_preimage.md). A mark on the voters, which this fix had rejected, now decides that,
and survives [lost disks](lost_disks_hide_unconfirmed_claim.md). Nothing on an update's path.

**Test.** `node/unconfirmed_claim_loses_other_parts`.
