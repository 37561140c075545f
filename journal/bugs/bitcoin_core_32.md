# Three changes of Bitcoin Core 32

**Found by** a model-run reading of Core's changes. No bitcoind was run; a proxy imitates each change.

| Change | Effect | Fix |
|---|---|---|
| `rpcmaxconnections` is 16, and counts idle connections. | A watchtower kept 13 open. On a shared server, connections queued for 25 s, and `wallet balance` failed. | A process keeps two idle connections. The longest queue time is now below 0.5 s. |
| `estimatesmartfee` returns the lower of the estimates from blocks and from the mempool, and an error while the latter is unavailable. | Fees and the bound on small forwards would follow a momentarily empty mempool. | From version 32 on, the call selects `block_policy`. Earlier versions refuse that option. |
| `vsize` is deprecated for `vsize_adjusted`. | Its removal would make every mempool entry unreadable. | Either name is read. |

**Rejected.** A limit of four requests a process would also fit 16 connections, but one hanging method would then take them all.

**Other limits.** A process has at most 12 requests in flight, so the default `rpcthreads` (16) and `rpcworkqueue` (64) serve six. A second `scantxoutset` is refused, and retried.

**Tests.** `onchain/shared_bitcoind_exceeds_connection_limit`, `onchain/mempool_estimator_lowers_fees`, `mempool_entry_has_its_size_under_either_name`.
