# Lagging voters stall a forward

**Found by** a model-run test of [the reserve's redesign](fee-reserve-theft.md), which caused it.

**How it showed.** With too few current ledger views, a forward neither succeeded nor failed. Its outgoing channel settled no earlier HTLC, and was force-closed.

**Cause.** The voters answer a confirmation with `Missing::Ledger`, without a view or below a fee lock's `min_height`. Every signature of the channel waited for that confirmation.

**Fix.** If an update quorum responds but lacks those views, `obtain_allowances` refuses the forward after five seconds, and the node replaces the commitment. The channel goes on.

That did not fail the forward back: a routed HTLC's fail-back needs ledger views too, and the peer's revocation of the replaced commitment.
So each voter now reports its fee locks' height. While no update quorum can confirm, a step with a route waits until that has lasted five seconds.
From then on the client rejects each route that needs an allowance, and the unrouted HTLC fails without a ledger view. `status` marks those voters `STALE`.

**Cost.** Four bytes in each status. A forward that is routed within one status poll of the outage's start still waits for its end, like any fail-back.

**Rejected.** Refusing at any lag of `confirmation_depth` blocks: without a fee lock such voters confirm, and a burst of blocks would fail forwards.

**Tests.** `rotation/lagging_voter_stalls_forwards` and `node/stale_voters_block_confirmation` in `regressions/cases`.
`stale_voters_block_allowance_table` hit this bug whenever a watchtower's fee confirmed during the lag, and passed because it took the probe for the forward. It now mines empty blocks, and checks the amount.
