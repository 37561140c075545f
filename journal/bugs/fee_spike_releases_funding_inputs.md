# The gateway double-spent a funding that a fee spike had evicted

A model-run test of the fix of `evicted_funding_inputs_reused.md` found it. A `BroadcastFunding` during the spike released the inputs, and `Withdraw` spent them.

**Cause.** Every refusal ended the reservation, also "mempool min fee not met".

**Fix.** A failed call restores the earlier reservation. A refusal ends it only if the wallet's view lacks a reserved input.

**Cost.** The inputs of a funding that the caller abandons stay reserved until the gateway restarts.

**Test.** `regressions/cases/gateway/fee_spike_releases_funding_inputs.py`.

**Open, by reading.** The view also lacks an unconfirmed input, so any refusal releases a funding that has one.
