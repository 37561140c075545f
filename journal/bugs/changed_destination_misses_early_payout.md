# An early payout confirmed to a superseded destination

**Found by** 2 of about 1,700 seeds of the [generated workloads](../simulated-workloads.md).

**Symptom.** `sweep --drain-early` had broadcast a payout of 8,193,122 sat. The operator approved a plan with another destination, and the old payout confirmed.

**Cause.** A sweep replaced payouts only while it drained their account itself. The new one waited for its planned closes first, or without the option for every channel.

**Fix.** Until it drains all accounts, a sweep replaces each payout to another script once a block, and spends no further output.

**Test.** The case `operator/changed_destination_misses_early_payout`.
