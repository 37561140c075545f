# A device's restart reset its count of wallet fees

**Found by** a model-run reading of the docs, which admitted it.

**Symptom.** With a restart between its requests, a hostile node had 36,000 sat of anchor fees signed under a daily limit of 24,000. A stolen watchtower key could do the same.

**Cause.** Devices kept the count in memory.

**Fix.** Each fee is a record, synced before the shares leave and deleted once it has lapsed. The count is per key, so a replaced node key uses none of its successor's limit.

**Cost.** One small write and sync for each such signature. No update waits for it.

**What remains.** A device that loses its disk loses its count. A signature never expires, so the fees of several days' limits can confirm on one day.

**Test.** `restart_of_the_devices_does_not_reset_the_daily_fee_limit`.
