# A wrong term during an outage closed a channel (partly fixed)

**Found by** a model-run test under load, and earlier by the simulation.

**How it showed.** One device reported wrong term points while two restarted. They refused the pending step, and the node force closed its channel.

**Cause.** The node used any K reports, even if they disputed each other. The liar was then the only reporter of a group.

**Fix.** A point needs K reporters without a dispute among them, in that batch or an earlier one. K honest devices always qualify, so P8 holds.
Withdrawing the step would not do: it has four votes.

**Cost.** After a dispute, revocations wait while only the two parties and K-2 other devices respond. A restart of the node or a rotation forgets disputes.

**What remains.** A device that is in no dispute can lie only about the group whose other members are absent. The node cannot tell that from K-1 crashes, in which P8 requires updates.
No rule can fix that. A group has N-K+1 members, so with K-1 absent the liar alone can have its key, and its term's point looks random to everyone else. The node must use that point or stop.
Leaving the term out would give the secret to the other K-1 devices that respond, since every other group has one of them. The case has K faults, one more than any promise covers.
It would take a proof that the point follows from the group's key, which is new cryptography, and the liar could still withhold the term.

**Tests.** `record/wrong_point_during_outage_fails_channel` in `regressions/cases`. `undisputed_wrong_term_is_not_used_during_an_outage_of_its_group` is expected to fail.
`step_that_is_refused_for_good_ends_in_a_force_close` used this bug as its trigger, and now uses what remains.
