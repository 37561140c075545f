# Lagging voters stall a forward (partly fixed)

**Found by** a model-run test of [the reserve's redesign](fee-reserve-theft.md), which caused it.

**How it showed.** With too few current ledger views, a forward neither succeeded nor failed. Its outgoing channel settled no earlier HTLC, and was force-closed.

**Cause.** The voters answer a confirmation with `Missing::Ledger`, without a view or below a fee lock's `min_height`. Every signature of the channel waited for that confirmation.

**Fix.** If an update quorum responds but lacks those views, `obtain_allowances` refuses the forward after five seconds, and the node replaces the commitment. The channel goes on.

**Open.** The dropped forward is not failed back in either test while the views lag. A fail-back needs an update quorum with ledger views; why it also waits with views that are four blocks behind was not traced.
`status` reports no problem for such a small lag. What is left to try is a confirmation of the allowance before `RouteHtlc`.

**Tests.** `rotation/lagging_voter_stalls_forwards` and `node/stale_voters_block_confirmation` in `regressions/cases` are expected to fail. The first one's pattern requires the settled HTLC and the open channel.
Both accept a fail-back, because no device may sign a forward without its confirmation.
