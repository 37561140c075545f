# A recovery did not claim the rest of an invoice whose preimage had been in the mempool

**Found by** a model-run test of the [use mark](early_close_reveals_unpaid_preimage.md).

**Symptom.** The payer's timeout replaced a watchtower's claim of a 10,000 sat part. A later recovery did not claim the 490,000 sat part.

**Cause.** The recovery judges the receipts once, before its ledger view has found the timely close. Its later checks of the withheld ones judged expiries at the tip.

**Fix.** Those checks judge a receipt with the use mark at the height of the close, as a watchtower does.

A recovery's own claim [leaves the mark too](recovery_forgets_evicted_claim.md).

**Test.** `node/recovery_ignores_unconfirmed_claim`.
