# A history that began during a force close had sweeps as deposits

**Found by** a model-run test of the operator's tools.

**Symptom.** After a failover or an upgrade within the contest delay, sweeps appeared as `deposit`, and the fee of an HTLC transaction as a `withdrawal`.

**Cause.** The opening balances closed the channel's account, but did not track the outputs of its commitment.

**Fix.** They track the unspent outputs of the commitment and of its children, read at the same height as the balances. Entries that are already stored keep their kinds.

**Cost.** A few look-ups in the ledger index for each closed channel, once.

**Test.** The regression case `history_reports_sweeps_as_deposits`.
