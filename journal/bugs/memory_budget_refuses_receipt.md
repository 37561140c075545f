# The memory budget refused the receipts of ordinary channels

**Found by** a model-run reading of the receipts.

**Symptom.** Above the budget, voters refused each new receipt of several parts. The node then held the parts until 4 blocks before the first expiry, and the gateway recorded their preimages without a receipt.

**Cause.** Receipts lacked the exemption for funded channels within 32 KiB.

**Fix.** They have it. A larger channel still waits, like its steps.

**Rejected, by reasoning.** If the node failed an accepted receipt after 60 s, a later process could settle it and a second payment of the reopened invoice.

**Test.** `multi_part_receipt_is_admitted_above_the_budget_for_a_small_funded_channel`.
