# A recovery revealed the preimage of a payment that it could not claim in full

**Found by** a model-run reading of the receipts.

**Symptom.** One device had the preimage. The recovery claimed the small part after the node had failed the large one, or one block before the large one's expiry.

**Cause.** It counted a finished part as fulfilled, and allowed one block for a claim that takes two.

**Fix.** The node marks a receipt as disclosed before any fulfillment, so a finished part without that mark has failed. The recovery also requires two blocks.
A node that had not read the receipt wrote no mark. It now marks each part, because the memory budget never refuses a receipt of one part.

**Tests.** `node/recovery_claims_rest_of_failed_receipt`, `node/recovery_claims_receipt_too_late`, `disclosed_stage_of_one_part_proves_the_disclosure_to_a_recovery`. No test covers the node's write of those marks.
