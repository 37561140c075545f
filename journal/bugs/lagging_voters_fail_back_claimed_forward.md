# Voters that lagged a contest delay failed a claimed forward back

**Found by** the `forwards` model.

**Symptom.** With a hostile node, the peer claims a forward on the ledger, outwaits the contest delay, and fails it off the ledger. If K honest voters lacked all those blocks, the incoming HTLC failed too.

**Cause.** `check_unclaimed` trusted a view that matched its bitcoind, however old the tip was.

**Fix.** It answers "not yet" on a tip older than half of the peer's contest delay at 10 minutes a block, and at least three hours. A voter's status has its tip's time, so the client proposes no step that those voters would block.
A block's time can be two hours ahead, so the attack needs 144 blocks in 14 hours.

**Cost.** On a test network without a block for 12 hours, fail-backs wait for the next block. New HTLCs already do after three hours.

**Tests.** `claimed_forward_is_not_failed_back_by_voters_that_lag_a_contest_delay`, `fail_back_on_an_idle_ledger_waits_for_the_next_block`, `fail_back_is_not_proposed_while_the_tips_of_the_voters_are_too_old`.
