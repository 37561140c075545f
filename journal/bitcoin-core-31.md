# Following Bitcoin Core 31

The simulated mempool had the policy of Core 29, and the client's assumptions about bitcoind had only
been tested against that simulation. No bitcoind binary was available (neither Debian's index nor
conda-forge had one), so both were compared with the source. **Nothing here has run against a real bitcoind.**

## What was read

No release tag was available, only single files of Bitcoin Core and of its forks. Each version below is inferred from the content.

| Version | Files |
|---|---|
| 29.0, 30.0, 31.0 | release notes; those of 30.0 from a renamed fork |
| about 31 | `MemPoolAccept` of `validation.cpp`, `truc_policy.cpp`, rule 5 of `rbf.cpp`, `txospenderindex.cpp`, and a fork's `rpc/mempool.cpp` |
| about 29 | `PreChecks` and `ReplacementChecks`, `ephemeral_policy.cpp`, the anchor rule of `policy.cpp` |
| 28.99, September 2024 | `rpc/blockchain.cpp`, `rpc/rawtransaction.cpp`, `rpc/fees.cpp`, `rpc/mempool.cpp`, `node/transaction.cpp` |

`txgraph.cpp`, `txmempool.cpp` and `miner.cpp` of Core 31 were not read. The release notes give the cluster
limits; that 101,000 vB is counted as 404,000 WU comes from other implementations' notes on the source.

## The mempool

| Rule | Core 29.0 | Core 31 |
|---|---|---|
| limits | 25 ancestors or descendants, two carve-outs | a cluster of 64, after the evictions |
| replacement | a higher feerate than each conflict, no new unconfirmed parent, 100 evictions | a better diagram, 100 clusters |
| package replacement | only of clusters of two | of any cluster |
| parent below the relay feerate | only version 3 | any version |
| parents of a package's child | all unconfirmed ones must be in it | any |
| block assembly | ancestor sets | chunks |

The diagram needs a linearization. Ancestor sets would have reused the miner of Core 29, but they miss two
children that pay for one parent together, and that is the shape of a commitment with two anchors. A search over
subsets is exponential in 64. The chosen method splits a set at its average feerate with a minimum cut, and recurses.
A test compares it with all subsets of 200 random graphs of 8 transactions.

The policy is not a field of `Behavior`, because tests replace that whole. The default feerate of mining, of estimates and
of the faucet stays 1 sat/vB: the faucet's fee is in the txids that stored fixtures spend.

## The client

Each row has a test that failed before its fix.

| bitcoind | We assumed | Fix |
|---|---|---|
| `gettxspendingprevout` returns confirmed spends with `-txospenderindex`, and fails while that is built. | only mempool spends | Ignore an entry with `blockhash`; repeat a failed call with `mempool_only`. Always passing the option would fail on Core 29 and 30. |
| `-privatebroadcast` keeps a transaction out of our mempool, so its child lacks inputs. Without Tor the call fails. | it enters the mempool | Send with `submitpackage`, which ignores the option. |
| A confirmed transaction without an unspent output gives -25. | -27 | Ask `txindex` after -25. |
| `submitpackage` reports failure for a confirmed parent, and accepts the child. | success | Read the child's result. Core 29 returns no result for a package that it did not validate, so a missing one is a failure. |
| `txindex` keeps a disconnected block's transactions, with 0 confirmations. | `blockhash` means confirmed | Read `confirmations`. Such a funding output counted as spent. |
| Estimates go down to 0.1 sat/vB. | at least 1 | Raise them to 1, which Core 29.0 relays and our increments assume. |
| A replacement must exceed the evicted chunk's feerate; in Core 29, a package must. | the conflict's own feerate | Use `fees.chunk`, or the descendants' totals. The test's bid was 10,300 sat where 15,001 are needed. |
| Core 28 has no ephemeral dust. | 28 suffices | Refuse it. |

`sendrawtransaction` follows a failed `submitpackage`, because channels with keyed anchors need its carve-out on Core 29
and 30. The first attempt had the opposite order, and so two calls for each success. The second call then restored a
transaction that a test had evicted after the first.

`scantxoutset` (also when busy or aborted), `gettxout`, `getblockchaininfo`, `waitforblockheight`, `getblockheader`,
`estimatesmartfee` and `getmempoolinfo` reply as assumed.
