# A watchtower revealed a preimage after the node had failed another part

**Found by** a model-run test of the fix for [an unconfirmed claim](unconfirmed_claim_loses_other_parts.md), which introduced it.

**Symptom.** The payer closed a 10,000 sat part's channel. While two voters were paused, the node failed the expiring 490,000 sat part. A watchtower then claimed the small one.

**Cause.** The node judged expiries at the tip, and the verdict at the first close. So the node failed a part that was live for a reader with an older state.
By reading, a later close of the failed part's channel also made it live again, because a closed channel needs one block less.

**Fix.** Both use `get_part_status`, which counts only the closes up to the height that it judges. The ledger alone again excludes a disclosure after such a failure.

**Rejected.** Refreshing the watchtower's states only narrows the race. Undoing the earlier fix loses a part although a watchtower runs.

**Cost.** After a timely close, the node holds an undetermined part beyond its expiry, so that peer may close too. From that expiry on, [the use mark](early_close_reveals_unpaid_preimage.md) decides. Nothing on an update's path.

**Tests.** `node/watchtower_claims_after_failed_part`, and the client's `part_is_listed_as_expiring_only_if_no_reader_can_disclose`.
