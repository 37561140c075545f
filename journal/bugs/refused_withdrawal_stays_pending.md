# A refused withdrawal exited with 1, and was paid later

**Found by** a model-run test of withdrawals. It is a regression of an attempt to make a refused first run exit with 1.

**Symptom.** `wallet withdraw` said "nothing of this withdrawal was broadcast", and the withdrawal then confirmed: through an interrupted run that signed later, after a lost reply of bitcoind,
or after the devices had restarted with clocks that were behind. An operator who proposed the amount again paid twice.

**Cause.** The run took the denial of a signature by all N devices as proof of a final failure. A denial covers only the past, and a valid approval can always still be signed.

**Fix.** The request, the devices' record and the proposal's time are deleted. A refusal exits with 3, or UNAVAILABLE, and prints its cause and the only final failure: a conflict for each unpaid part at `confirmation_depth`.
The gateway's `Withdraw` gave FAILED_PRECONDITION for an expired approval, whose evicted transaction can confirm too; it now gives UNAVAILABLE.
The attempt's other parts remain: a command that reaches no node says that it sent nothing, and `channel close` has a timeout for a paused node.

**Wrong tests.** Two tests expected 1, after a rejection by the mempool and for an address outside the allowlist. Each then paid that same approval, which exit status 1 rules out.
They now expect 3, the cause, the final condition and unchanged balances. Two tests of the denial and of the proposal's time are deleted with them.
The coordinator's check of that time had also refused fresh proposals under load.

**Cost.** A refused first run exits with 3.

**Tests.** The cases `gateway/expired_withdrawal_is_reported_as_refused`, `operator/stalled_run_pays_refused_withdrawal`, `operator/lost_reply_reports_withdrawal_as_unsent` and `operator/clock_behind_denies_signature`;
`refusal_is_pending_until_a_conflict_is_final`, `rejected_withdrawal_is_pending_and_a_repetition_pays_it`, `devices_refuse_an_approved_withdrawal_to_an_address_outside_the_allowlist`
and `command_that_reaches_no_node_says_that_it_sent_nothing`.
