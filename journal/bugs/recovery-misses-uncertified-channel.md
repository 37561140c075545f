# A recovery reported completion without channels that its devices did not know

**Found by** a model-run test of the operator's tools, in two ways.

**Symptom.** `recover sweep` printed "Recovery is complete", and left our balance on a peer's commitment unspent. In one run the K devices had only a vote on the opening (900,000 sat).
In the other they had been restored from backups and frozen under format 3, which has no lost-state flag, and were then upgraded (1,000,000 sat).

**Cause.** The recovery watched only certified states, and searched by key only if a device had that flag.

**Fix.** Every `wait` and `sweep` searches by key: up to the last pending opening, since one of K intact devices voted on each certified one, or all slots if no device has a record.
`status` lists funded pending openings, `wait` waits for them, and `sweep` does not call the recovery complete while one is open. The payout no longer waits for the search.

**Rejected.** Marking a frozen store without states as lost. An intact device that was offline since set-up looks the same, and its set could then close nothing.
A first attempt searched all reserved slots, which made every run depend on `scantxoutset`; `recovery_completes_despite_a_long_rescan` caught that.

**Cost.** One more pass of `scantxoutset` with a pending opening; nine if no node has ever run.

**Tests.** The cases `operator/recovery_misses_uncertified_channel` and `operator/upgrade_hides_lost_state`. The second uses empty intact stores, or the earlier release with `--upgrade`.
