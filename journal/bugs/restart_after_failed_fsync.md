# A restart after a failed `fsync` could leave a hole in the log

**Found by** a model-run reading of the systemd units.

**Cause.** After a failed `fsync`, Linux keeps the pages cached and marks them clean. A restarted process read that commit from the cache, and its own `fsync` wrote nothing.
It then confirmed later commits. After a power loss, SQLite would discard the log from the missing pages on.

**Fix.** A store writes each write-ahead log again before it opens the database, and syncs it. That replaces the plain sync. A clean stop leaves no log, so it costs nothing then.

**Rejected.** `RestartPreventExitStatus` only leaves the same restart to the operator. `POSIX_FADV_DONTNEED` is advice, and fails silently.

**Test.** `start_after_a_crash_writes_the_logs_again` checks the log's modification time. No failing block device was used.
