# A test mined before a starting watchtower had read the ledger

**Found by** CI on a loaded machine. `watchtower_counts_the_stake_of_a_forward_that_was_claimed_on_the_ledger_during_an_outage` then failed in 3 of 24 runs.

**Cause.** The tests take three reported passes as proof that a watchtower has done all that it can. After a start, each finished look-up causes a pass,
so three came within 130 ms, before the look-up of the closed channel that had the preimage. The test mined its block, and the close followed about 20 ms too late for it.

**Fix.** `PassObserver` needs three consecutive passes that are half a poll interval apart. No assertion changed.
A first version only skipped the faster passes, so a second of look-ups still counted as three; see `watchtower_is_settled_two_periodic_passes_after_its_last_lookup`.

**Left.** A watchtower does not report its pending look-ups. If none finishes for two poll intervals, or they last over ten seconds, the wait still ends early.
That failed the test once more, so it now waits for the anchor spend and the claim themselves.

**Rejected.** A watchtower could report no pass while a look-up is pending. One slow rescan would then make the node refuse all new HTLCs.
