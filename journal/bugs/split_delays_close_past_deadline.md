# A close waits for a split in its last blocks (open)

**Found by** a model-run test of [an earlier fix](split_before_close.md), which had caused it.

**Symptom.** The wallet is empty, and the watchtowers return 2 to 5 blocks before an expiry, with the reserve unsplit. The close waits for a split, and 300,000 sat are lost.

**Cause.** The wait ignored the deadline, and each bump of the split renewed it.

**Failed attempt** (41032157, undone). A close in its last three blocks did not wait. But a hostile node chooses its decoy's expiry, so it could always skip the split and steal a forward:
`forward_is_claimed_beside_a_capped_close_if_allowances_prevent_the_split` failed, and a model-run test showed it on the real programs. This bug needs watchtowers that are down from the deposit on.

**Test.** `onchain/split_delays_close_past_deadline` is expected to fail.
