# A standby said "may be paid" for a payment whose failure was reported

**Found by** one [simulated workload](../simulated-workloads.md), whose seed was not recorded. The interleaving below gives the same answer, but it is not shown to be that seed's.

**Symptom.** `pay` reported a failure. After the loss of the host and a rotation, a repetition on the standby exited with 3 for good. Nothing was paid.

**Cause.** The node reported the failure, and let the channel forget its evidence, as soon as it had the certificate of slot 0's step. Without witnesses, a rotation
[voids a table's certificate](table_step_blocks_rotation.md) that no continuing voter has. The part's record then had no outcome anywhere.

**Fix.** The node keeps the ticket, and does not answer, until an update quorum has stored that certificate. It costs each failed part one round. If the host is lost before that, the command gets no answer, and "may be paid" is right for an unapproved part: its channel keeps no evidence.

**Wrong guesses.** A record's step that fails at the node and is certified later would leave the same state. But `submit` waits through the loss of a quorum, and a step that K voters refuse was withdrawn in a test on the real programs.

**Test.** `failed_payment_is_not_reported_as_possibly_paid_after_a_rotation`, which got that answer without the fix.
