# The node failed an invoice whose preimage a confirmed claim had revealed

**Found by** a model-run test of the [receipt verdict](receipt_invariant.md), which introduced it.

**Symptom.** A watchtower claimed a 10,000 sat part. The node started without its ledger index at that part's expiry, and failed it and the 490,000 sat part.

**Cause.** A view that still searched for the close showed no claim. The node failed the claimed part as expiring, and that failure decided the receipt.

**Fix.** While the record may be complete, a part fails only if the view is current and has the history of every part's channel. That holds for an expiring
part, whose funding must also be unspent, and for the verdict after another part's failure. Both check the history before they look for a claim.

**Cost.** Such a failure waits for the ledger's look-ups. Nothing on an update's path.

**Tests.** `node/unseen_claim_fails_paid_invoice`, and the client's `no_part_of_a_complete_record_fails_during_a_ledger_search`.
