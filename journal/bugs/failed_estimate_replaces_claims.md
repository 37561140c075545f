# One failed estimate replaced every pending claim

**Found by** a model-run reading of the code.

**Symptom.** A sweep of 133 sat was replaced by one of 2,660.

**Cause.** A failed `estimatesmartfee` counted as no estimate, which means 20 sat/vB.

**Fix.** A claim that is not urgent uses its target's last estimate through the next block.

**Tests.** `failed_estimate_replaces_no_sweep_until_it_has_lasted_a_block`.
