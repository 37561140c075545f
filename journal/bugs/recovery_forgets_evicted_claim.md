# A recovery forgot a preimage that its own evicted claim had revealed

**Found by** a model-run test of the leads on [receipts](receipt_invariant.md).

**Symptom.** During `recover wait`, the claim of a 10,000 sat part revealed the preimage and was evicted, and the payer's timeout confirmed. The recovery never claimed the 490,000 sat part.

**Cause.** The recovery withheld the preimage once one part was late. Only a claim in a block or in the mempool counted as a disclosure.

**Fix.** `wait` and `sweep` store the receipt's [use mark](early_close_reveals_unpaid_preimage.md) on their devices between a claim's signature and its broadcast, and keep that preimage.
A restarted or new recovery reads the mark. If the write fails, the claim is broadcast anyway, and only the running process keeps the preimage until a later signature repeats the write.

**Rejected.** A marker file in the recovery's directory: a new recovery would not see it.

**Cost.** One read of the receipts before the broadcast of each claim with a preimage in a recovery, and one write if it has a receipt. None on an update's path.

**Tests.** `node/recovery_forgets_evicted_claim`, `node/restarted_recovery_forgets_evicted_claim` and `node/second_recovery_forgets_evicted_claim`.
