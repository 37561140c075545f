# `BroadcastFunding` was UNAVAILABLE for a funding that could never confirm

A model-run test of the fix of `evicted_funding_inputs_reused.md` found it. Two fundings shared an input, the first confirmed, and the second was never refused.

**Cause.** The first funding's lease lasted until another call for its slot, and every conflict of leases counted as temporary.

**Fix.** Such a conflict is a refusal if the wallet's complete view lacks an input.

**Cost.** A conflict over an unconfirmed input is a refusal too.

**Test.** `regressions/cases/gateway/conflicting_funding_stays_unavailable.py`.
