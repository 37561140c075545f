# `recover sweep` waited without limit for an underpaying funding or withdrawal

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rise from 1 to 12 sat/vB, 30,000,000 sat stayed in the wallet for 600 blocks, and no log line gave the reason.

**Cause.** The payout skipped each output that the mempool spends, and replaced only other payouts.

**Fix.** A payout replaces a funding that pays less than the estimate. A withdrawal stays, and the payout of its change pays for both. One without change is named in a warning.

**Rejected.** A child for a funding: its channel would open in the block that empties the accounts, and nothing could pay for its close. Replacing a withdrawal: its recipient would go unpaid.

**Test.** The case `operator/sweep_waits_for_underpaying_spend`.
