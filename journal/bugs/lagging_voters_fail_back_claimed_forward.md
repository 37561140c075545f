# Voters that lag a contest delay fail a claimed forward back

**Found by** the `forwards` model. The threat model excludes it.

**Symptom.** With a hostile node, the peer claims a forward on the ledger, outwaits the contest delay, and fails it off the ledger. If K honest voters lack all those blocks, the incoming HTLC fails too.

**Cause.** `check_unclaimed` trusts a view that matches its bitcoind, however old the tip is.

**Open;** no fix was built. It could answer "not yet" on a tip older than half of the shortest contest delay, 12 hours. That would delay fail-backs on an idle test network.

**Tests.** `claimed_forward_is_not_failed_back_by_voters_that_lag_a_contest_delay` is expected to fail.
