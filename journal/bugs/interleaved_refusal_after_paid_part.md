# An unrelated refusal loses the earlier part while a paid part is live

**Found by** a model-run test of the fix for [a paid part that disabled a refusal](paid_part_disables_later_refusal.md), which introduced it.

**Symptom.** A paid part was live at a gateway's restart. With the same hash, a 190,000 sat part passed, an unrelated HTLC was refused, and a 10,000 sat part passed. The caller fulfilled the small one and crashed. Nobody claimed the large one.

**Cause.** A refusal now ends the parts that passed after a paid one, so [the limit of any other payment](interleaved_refusal_loses_part.md) applies to them too: those calls equal a refused attempt and its retry. No fix was tried.

**Test.** `gateway/interleaved_refusal_after_paid_part` was expected to fail until [one certified decision](../receipts.md) replaced these rules.
