# Without a fee estimate, small forwards were unbounded

**Found by** a model-run reading of the docs, which admitted it.

**Symptom.** Devices whose bitcoind had no estimate signed any number of forwards that are not worth claiming. One such device and K-1 liars sufficed.

**Cause.** The bound took a missing estimate as a feerate of 0, although claims then start at 20 sat/vB.

**Fix.** Devices and the node use that fallback.

**Cost.** Without an estimate, the node's forwards below 14,050 sat total at most `max_dust_exposure_sat` for each incoming channel.

**Test.** `small_forwards_are_bounded_without_a_fee_estimate`.
