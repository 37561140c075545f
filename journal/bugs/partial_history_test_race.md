# A breach test killed the node before its last step was certified

**Found by** a test run, in which `penalties_use_the_htlcs_of_all_voters_and_need_none_for_a_second_level_output` failed.

**Symptom.** In 2 of 80 runs, a penalty spent the output that no record should explain.

**Cause.** The test. In both runs the certified state still had an HTLC and a pending step, so the penalty was correct.

**Fix.** The test waits for a certified state without HTLCs before it kills the node. Its assertions are unchanged, and it passed 160 of 160 runs.
