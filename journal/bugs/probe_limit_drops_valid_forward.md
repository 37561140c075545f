# At the probe limit, a refused HTLC failed the valid ones beside it

**Found by** a model-run reading of the fix of [third_probe_stall](third_probe_stall.md).

**Symptom.** While the peer held two probes, a forward was failed back because a payment in its commitment exceeded the daily limit.

**Cause.** The node withheld the commitment if dropping all new HTLCs would need a probe, and later dropped them all.

**Fix.** It first drops only the refused HTLC, if another new one is left as the replacement's change.

**Test.** The case `node/probe_limit_drops_valid_forward`.
