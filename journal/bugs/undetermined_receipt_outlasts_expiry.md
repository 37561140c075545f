# The parts of an undetermined receipt outlasted their expiry

**Found by** a model-run reading of the receipts.

**Symptom.** One device had a timed-out receipt's preimage, and two voters stayed down. The node neither fulfilled nor failed the parts, so their peers had to close the channels.

**Cause.** The silent voters could complete K timely records, and the node waited for them without limit.

**Fix.** It fails each part one block before that part's own expiry, when a claim could no longer confirm. Later parts [fail once that one has](receipt_invariant.md).

**Test.** `node/undetermined_receipt_outlasts_expiry`.
