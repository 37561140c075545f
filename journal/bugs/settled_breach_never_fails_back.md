# A start 100 blocks after a breach reported no outcome

Also reported as `settled_breach_after_restart` and `breach_events_lost`.

**Found by** three model-run tests: of the on-chain programs, of the clients' record, and of the gateway.

**Symptom.** A node that started 100 blocks after a watchtower's penalty never failed the channel's forwards back, so the upstream peers had to close.
The channel stayed `closing`. A gateway sent no `htlc_failed`, `close_confirmed` or `resolved`, and no claim.

**Cause.** Voters delete the secret of a breach at that depth. The resolver's path for such a breach had no point for the evidence, and ended without these events.

**Fix.** That path reports every event, from the ledger alone. Voters accept any point once all outputs with the HTLC's amount are spent.
The reports' proposal, to pass any point, was incomplete in two ways:

- Without the point, voters took the peer's unspent anchor for the possible output of a forward of 330 sat, and waited for its spend. They now know that an HTLC below both dust limits has no output.
- The transaction can be our own commitment in a version that only a ballot has, and that version can fulfill the forward. So the node and the gateway read the record before they report a failure.

**Cost.** One read of a close quorum for each such breach, at each start.

**Tests.** The three regression cases, of which `settled_breach_never_fails_back` has a forward of 330 sat, and
`gateway_punishes_a_breach_and_its_stream_resumes_after_a_restart`. The ballot's version was found by reading, and has no test.
