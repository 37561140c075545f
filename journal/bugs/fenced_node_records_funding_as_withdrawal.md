# A replaced node records its successor's funding as a withdrawal

**Found by** the generated workloads, in about 2% of seeds.

**Symptom.** After a failover and a return to the first host, its history lists a channel's funding as a withdrawal.

**Cause.** The fenced node went on scanning blocks. It cannot learn the channels that its successor opens, so it took their fundings for payments to others.

**Fix.** A fenced node scans no more blocks. After its restart it reads the channels first.

**Tests.** No dedicated test: the workloads compare the history with the ledger.
