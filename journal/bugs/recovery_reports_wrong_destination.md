# A recovery reported funds at an address that got none

**Found by** a model-run test of the operator's tools.

**Symptom.** After a change of the plan, `recover sweep` named the new destination, while the old payout confirmed with all 10,999,597 sat.

**Cause.** Any spend in the mempool counted as the payout, and the message rested on an empty wallet.

**Fix.** `drain` replaces a payout that has another destination or too low a fee. The message lists what the confirmed spends of the accounts paid to each address.

**Cost.** At its end, a sweep reads the blocks back to its first spend again.

**Test.** The case `operator/recovery_reports_wrong_destination`, which now requires the replacement and the exact amount.
