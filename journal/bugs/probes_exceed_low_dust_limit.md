# Two probes exceed a dust limit below 2,000 sat (open)

**Found by** a model-run reading of the dust rules.

**Symptom.** With `max_dust_exposure_sat` 0 and a peer's `htlc_minimum_msat` of 999 sat, a channel has 1,998 sat of trimmed probes. The default limit includes them.

**Cause.** No dust limit refuses a probe, because a replaced commitment needs one, and BOLT 2 allows no smaller HTLC.

**Rejected.** Refusing the probe stalls the channel until it closes, which costs more. A probe with an output is not worth claiming either. Refusing such a peer would leave a limit of 0 without most peers, and miss the open channels.
A minimum of 2,000 sat for the limit would only forbid the setting: the same 1,998 sat stay at stake.

**Test.** `probes_fit_a_dust_limit_below_two_minimal_htlcs`, expected to fail.
