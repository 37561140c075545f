# A pending split costs a recovery a small forward (open)

**Found by** a model-run test of [the split](reserve_split.md), which has caused it.

**Symptom.** The wallet is empty, a split of 21,220 sat is pending, and the feerate rises. `recover sweep` loses a paid forward of 40,000 sat.

**Cause,** by reading. A recovery cannot bump a split, and the claim's cap of half of its stake cannot replace it. That affects stakes below about 50,000 sat, unless a larger close replaces the split.

**No fix was tried.** A lead: let a recovery's claim exceed its cap by the replaced fee. Devices enforce that cap, so it needs a new rule.

**Why the split stays.** In the same test, with one deposit and a fee spike, the code without it lost 20 of 24, 20 of 40 and 4 of 8 forwards, and the code with it none (one run each).

**Test.** `operator/pending_split_loses_forward_in_recovery` is expected to fail.
