# Lost disks hid an unconfirmed claim of a receipt

**Found by** a model's reading of the fix for [an unconfirmed claim](unconfirmed_claim_loses_other_parts.md).

**Symptom.** The payer's timeout replaced a watchtower's claim of a 10,000 sat part. Every device was then rebuilt, and the restarted watchtower did not claim the 490,000 sat part.

**Cause.** An adopted record has no height, so no reader could tell that it had been complete.

**Fix.** The [use mark](early_close_reveals_unpaid_preimage.md) proves a complete record, and a rebuilt voter or a replacement adopts it.

**Rejected.** Counting an unknown record as complete reveals the preimage for a part of the amount when no claim was made.

**Tests.** `node/lost_disks_hide_unconfirmed_claim`, and the client's `use_mark_survives_restarts_and_rolling_wipes`. A rotation was not run with a mark; it uses the same adoption.
