# A missing `WATERMARK` hid a lost commit

**Found by** a model-run reading of the storage code.

**Symptom.** A store without its watermark and a write-ahead log opened without error, and lacked a synced commit.

**Cause.** A missing or empty watermark was created again with count 0.

**Fix.** That happens only in a store without `records.db`. Otherwise it is damage, and the error names the file.

**Cost.** A store that has lost only this file must be rebuilt like any damaged one.

**Test.** `missing_or_empty_watermark_does_not_hide_a_lost_commit`.
