# A recovery reported funds at an address that got none

**Found by** a model-run test of the operator's tools.

**Symptom.** After a change of the plan, `recover sweep` named the new destination, while the old payout confirmed with all 10,999,597 sat.

**Cause.** Any spend in the mempool counted as the payout, and the message rested on an empty wallet.

**Fix.** `drain` replaces a payout that has another destination or too low a fee. The message lists what the confirmed spends of the accounts paid to each address.

**Cost.** At its end, a sweep reads the blocks back to its first spend again.

**Test.** The case `operator/recovery_reports_wrong_destination`, which now requires the replacement and the exact amount.

**That case failed once in CI.** It waited for exactly two payouts, but each account and range of values has its own, so the poll could miss that count. It now waits until a payout spends each output.
Runs with random pauses of up to 2 s then showed a bug: `recover plan` and `sweep` exited with 1 if a device was reconnecting at their start, in 5 of 9 runs. They now repeat such a request for 10 s, and 8 of 8 runs passed.
The test is `repeated_request_waits_for_a_voter_that_reconnects`.
