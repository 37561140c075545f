# Replies of `gettxspendingprevout` were paired by index

A model-run test of on-chain resolution found it in two of Core's pull requests, and showed it with a proxy. With `-txospenderindex` the mempool's spends can
come first, so one output inherited another's spend. Which releases do this is unconfirmed.

**Cause.** The client ignored each entry's `txid` and `vout`.

**Fix.** It matches by outpoint, and a missing entry is an error. All callers share that function. The simulated ledger now reorders too.

**Cost.** None.

**Tests.** `a_confirmed_spend_in_the_spender_index_is_no_mempool_spender`, and `regressions/cases/onchain/spender_index_order.py`. The finder's script needed a
[chained funding](evicted_funding_chain.md), so the case now compares each output's spender in `wallet outputs`.
