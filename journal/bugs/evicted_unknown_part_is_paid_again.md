# A new approval overrode an approved part with an unknown outcome

**Found by** a model-run reading of payments, and then reproduced.

**Symptom.** `pay` paid a hash again whose earlier, approved part may have been paid.

**Cause.** The check of approved parts read only the voters' records, which are evicted, and not the host's history.

**Fix.** It reads both. A failure that the voters record still ends a part that the history has as unknown.

**Test.** The case `operator/evicted_unknown_part_is_paid_again`.
