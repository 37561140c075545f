# A pending withdrawal was reported as failed, and the advice paid twice

**Found by** a model-run test of the operator's tools. A model-run test of the connectors found the second trigger.

**Symptom.** `wallet withdraw` exited with 1 while its transaction was in the mempool, after the approval's expiry or while bitcoind restarted.
A new proposal took other inputs, and the destination got 1,400,000 sat instead of 700,000.

**Cause.** The command checked the expiry before it read the ledger, and an error of that read counted as "nothing was broadcast".

**Fix.** The commands no longer check an expiry; the devices and the node do before they sign. An unreadable ledger gives 3. So does an expired approval
whose transaction the ledger lacks, because an evicted transaction can still confirm. That state needs a safe way out, which is `approval propose renewal`.
Advice to propose again and compare the inputs was rejected: after a larger deposit, no proposal selects the old inputs.

**Left.** A refused repetition still exited with 1; see [its fix](evicted_withdrawal_reported_as_failed.md).

**Tests.** The case `operator/expired_withdrawal_pays_twice`, and `broadcast_withdrawal_is_pending_while_the_ledger_does_not_report_it`.
