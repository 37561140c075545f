# A hidden conflict blocked a whole batch of HTLC transactions

**Found by** a model-run reading of the code.

**Symptom.** While the mempool was unreadable, the peer's pin of one HTLC on our commitment kept the watchtower from timing out the others.

**Cause.** Only rejected sweeps were split, because a batch kept its shares and forwards only as totals.

**Fix.** A batch keeps its outputs, so each part has its own deadline and share.

**Tests.** `hidden_conflict_delays_no_other_htlc_transaction_of_its_batch`.
