# An upgrade failed a part of a paid invoice

**Found by** a model-run test of the receipts.

**How it showed.** A node of format 3 or earlier fulfilled 5,000 of 250,000 sat and was stopped. The upgraded node failed the other part.

**Cause.** Those formats fulfilled before any voter had the preimage. The fix of `partial_invoice_after_partition` deleted the rule that a finished part counts as fulfilled.

**Fix.** `receipts-v1` migrates to its own kind of record, which keeps that rule. Migrating such receipts as released was rejected: it would reveal a preimage
that nobody has seen, after a part has expired. A cancellation also waits until the slots' pending steps are finished, for at most 60 s.

**Cost.** One more kind of record. A file that format 4 has already migrated does not get the rule.

**Tests.** `legacy_receipt_with_a_finished_part_fulfills_the_other_parts`. The finder's script needs the old binary, so CI does not run it.
