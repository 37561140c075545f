# One failed `gettxspendingprevout` made a claim wait for the whole mempool

**Found by** a model-run test of the connectors.

**Symptom.** With 50,000 transactions in the mempool, an evicted claim returned after 65 s.

**Cause.** The caller awaited the first read of the fallback index, and the next successful call discarded that index.

**Fix.** The call is repeated once. More than 2,000 unread transactions are read in the background, while the mempool counts as unreadable. An unused index is kept for 10 minutes.
The bound is a count and no timeout, because on a slow host `getrawmempool` alone could exceed a timeout at every refresh.

**Tests.** The regression case of this name, and `large_mempool_is_read_once_and_delays_no_caller`.
