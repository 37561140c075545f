# Every refused withdrawal exited with 3

**Found by** a model-run reading of the tests that [an earlier fix](evicted_withdrawal_reported_as_failed.md) had changed.

**Symptom.** A first run that the devices or the mempool refused was "accepted, pending". So was a `pay` that reached no node, and `channel close` waited for a paused node without a limit.

**Cause.** No process knew whether an earlier run, possibly on another host, had broadcast a transaction.

**Fix.** Before it signs, a run asks all N devices whether they have signed the withdrawal. Each signature has an honest signer, so N denials prove that none exists, and a refusal then exits with 1.
A device remembers only what it has signed since its start. The withdrawal therefore has the time of its proposal: no device signs it earlier, and none denies it if it has started since.
So a wiped disk, an upgrade and a rotation need no rule. A mark in the node's directory or in the proposal file was rejected by reasoning, because another host can have a copy.

The first version also checked that time in the coordinator, whose estimate of the voters' clocks can be a second behind. It refused a fresh proposal now and then.

A command that reaches no node now says that it sent nothing.

**Cost.** One request to each device for a withdrawal that the ledger lacks, and up to 2 s if one is silent. With a device down or restarted the status stays 3. A proposal from a clock that is ahead waits for the devices' clocks.

**Tests.** `withdrawal_is_pending_only_if_the_ledger_may_have_a_transaction`, `devices_refuse_an_approved_withdrawal_to_an_address_outside_the_allowlist`,
`refusal_is_pending_unless_every_device_denies_an_earlier_signature` and `command_that_reaches_no_node_says_that_it_sent_nothing`.
