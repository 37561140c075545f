# Statements from before an upgrade never reached the voters

**Found by** a model-run test of the offer statements.

**How it showed.** A commitment was unacknowledged across an upgrade. After a suspension and a failover, its channel could not advance.

**Cause.** The client copied statements only when it obtained them, not when it loaded them from its log.

**Fix.** At each start it stores the logged statements of unacknowledged commitments on an update quorum.

**Cost.** One background round for each such channel.

**Tests.** `logged_statements_are_copied_to_the_voters_at_a_start`. The finder's script needs the old binary, so CI does not run it.
