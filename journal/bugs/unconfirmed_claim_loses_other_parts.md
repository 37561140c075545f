# Nobody claimed the rest of an invoice whose preimage had been in the mempool

**Found by** a model-run test of the [receipt verdict](receipt_invariant.md), which introduced it.

**Symptom.** The payer's timeout replaced a watchtower's claim of a 10,000 sat part. After a restart, the watchtower did not claim the 490,000 sat part.

**Cause.** Only the watchtower's memory knew of the claim. The expired part made the complete record undetermined.

**Fix.** The parts' expiries are judged at the height of the first confirmed close of a part's channel. If the record is complete and a claim was possible then,
it may have been broadcast, so every reader claims the other parts. The evidence is on the ledger, so no restart loses it.

**Rejected.** A mark on the voters before a watchtower's claim. It needs a new request that watchtowers may send, and a write before each claim.

**Cost.** No reader can tell a replaced claim from none. If a part's channel closes in time, and the node and all watchtowers are down from a complete record until that
part's expiry, the other parts are [now claimed](early_close_reveals_unpaid_preimage.md). That is the outage after a disclosure in docs/security.md. Nothing on an update's path.

**Open.** If a rotation or lost disks leave the record unknown before the restart, the other parts stay unclaimed: `node/lost_disks_hide_unconfirmed_claim` is expected to fail.
Counting an unknown record as complete would reveal the preimage for a part of the amount when no claim was ever made. The reader sees the same in both cases,
so a fix needs the rejected mark, or heights that survive an adoption. Neither was built.

**Test.** `node/unconfirmed_claim_loses_other_parts`.
