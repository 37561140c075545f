# Paying claims from budgets

All claims used to share the reserve's outputs, and one that did not confirm held a whole output. Seven rounds of shares, locks, splits and preemption each left a case in which
decoy closes block a real one. Now each HTLC has [its own outputs](../docs/on-chain.md#paying-from-budgets), so the choice of inputs depends on one channel only.

## Options

| Option | Result |
|---|---|
| More rules for shared outputs | An output in the mempool serves one package, and a replacement must exceed its fee. No order of claims changes that. |
| One transaction that provisions an output for each endangered channel, 13 blocks before the deadline | It passed its models, and needs less reserve. It has more rules, no spare block, and needs a watchtower three blocks earlier. |
| **Outputs that are split off in advance, and bound to an HTLC at its admission** | Mixed traffic needs two to four times the reserve. A close waits for nothing. |

## The planner

`crates/onchain/src/budgets/planner` chooses inputs, change and fees without I/O. Its property test runs it against a fee market with pins, replayed versions, reorganizations
and two watchtowers with different views, under both mempool policies. The feerate depends on the height, so watchtowers need no shared state, and a restart loses nothing.

Tests on real processes changed the design in these points:

- **A smaller child, before Core 31.** There our anchor spend must exceed the feerate of the peer's child alone. Nine inputs can make that unaffordable, so the planner then tries fewer budgets.
  Against a child of 100 vB the guarantee can still fail on a commitment with over 30 HTLCs, which [Security](../docs/security.md#pinning) lists.
- **Change.** Equal parts of the fee would leave a small budget too little for its HTLC transaction. So the largest budgets pay first.
- **A missed block raises the feerate,** also before the schedule does. Without that, a claim with an understated or missing estimate waited until its last blocks, and three older tests failed.
- **Sweeps from the peer's commitment** need no fee input, but follow the same schedule. Otherwise a peer could avoid the guarantee by closing first.
- **An outgoing HTLC's schedule follows the incoming expiry.** A recovery that came 14 blocks after the outgoing expiry paid 263,501 sat at an estimate of 1 sat/vB, with 480 blocks left.
- **The read of the budgets waits for a deadline.** An idle close needs no budget, so it records nothing more on the voters.

## Scale

`budgets_pay_for_2000_closes_that_are_due_in_one_block` has 2,000 channels with one paid forward of 12,000 sat each, a stopped node, and one watchtower that may use only budgets.
Blocks take 10 sat/vB, and the estimate is 1. In one run of a debug build on a loaded machine, all closes confirmed 8 blocks before the expiry, and all claims 4 blocks before.
The slowest pass took 12 s. The simulated ledger had no competing traffic.

## What became worse

A close and its HTLC transaction could each pay half of the forward from any free output. Now they share the budget, and only the pool or the wallet adds to it, after a missed block.
A forward of 100,000 sat has 64,000 sat by default, which buy about 90 sat/vB. Above that, each claim needs an output of the pool.
Of 28 such forwards at 150 sat/vB, a pool of one output at first saved only 11; see [Splitting the pool](pool-splits.md).

## Recovery

A recovery reads the budgets as a watchtower does, and keeps their outputs out of every payout. `--drain-early` used to guess which channels still need a fee input, and guessed wrong in three cases.
It now pays out only the wallet. `--drain-reserve` also pays out the reserve, except for the budgets.

`sweep` still leaves outputs whose fee would exceed `max_claim_fee_percent` of them. Devices cannot tell such a payout from one that a hostile sweep sends to a miner, and waiting loses nothing. So it reports their total.
