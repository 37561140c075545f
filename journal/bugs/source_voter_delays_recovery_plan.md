# A lying source voter could delay `recover plan --source` without limit

**Found by** a model-run reading of the recovery.

**Symptom.** Pages that each advance by one slot never ended, and unverified records accumulated in memory.

**Cause.** `read_pending_holds` had only a timeout for each request.

**Fix.** The read has one deadline, which only a valid hold extends, once for each slot. Only those holds are kept.

**Test.** `endless_pages_of_a_source_voter_time_out`.
