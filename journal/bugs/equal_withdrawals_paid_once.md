# Two equal withdrawals both succeeded, and one was paid

**Found by** a model-run test of the gateway.

**Symptom.** Two approvals with one address and amount selected the same inputs, and both calls returned one txid.

**Cause.** Nothing tied a transaction to its approval.

**Fix.** Each proposal has a random past lock time, which the devices put into its transactions. A lock time from the approval's digest was rejected:
two proposals of one second have one digest, and a withdrawal that is in flight during the upgrade would not be recognized. Older approvals keep lock time 0.

**Cost.** A new encoding of the act. An observer of the ledger can recognize such a lock time.

**Tests.** The case `gateway/equal_withdrawals_paid_once`, and `withdrawal_does_not_report_the_transaction_of_an_equal_one`.
