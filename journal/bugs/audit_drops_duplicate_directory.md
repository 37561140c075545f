# `audit` ignored one of two directories of a device

**Found by** a model-run reading of the operator's tools.

**Symptom.** It passed without reading the first.

**Cause.** The directories were collected into a map by voter index.

**Fix.** It refuses them, and names both.

**Test.** `the_audit_reads_running_and_stopped_voters_and_fails_on_a_released_secret`.
