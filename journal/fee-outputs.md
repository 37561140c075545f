# Fee outputs: one budget for each HTLC

## Problem

One design caused both the worst losses and the worst slowdown.

- **Losses.** Claims shared the reserve's outputs, and one that did not confirm held a whole output. A hostile node's decoy closes could so block a real one, and it could steal forwards.
  [Shares](reserve-shares.md), [half shares](half-shares.md), [confirmations and fee locks](reserve-race.md) and splits each repaired one attack and left a variant.
- **Latency.** Each forward waited for two steps of one global table. That raised the p99 of `slow_device.toml` from 140 to 609 ms, and bypassing the wait removed the whole rise.

Both follow from treating the reserve as one sum: a sum needs a global order, and a sum is no output that a transaction can spend.

## Options

| | Shared reserve (format 5) | Provisioning before a deadline | Fee outputs in advance (chosen) |
|---|---|---|---|
| admission | two steps of a global table | each voter sums the budgets, and signs a statement | each voter checks that an output is unused, and signs a statement |
| before a claim | a fee lock, and perhaps a split | one transaction gives each endangered channel an output, 13 blocks early | nothing |
| spare blocks in the model's worst case | not modelled; losses reproduced | 0 | 2 |
| a watchtower must return before the deadline by | 2 blocks | 5 | 2 |
| forwards of 10,000 sat that 10,000,000 sat back | 1,000 | 450 | 76; 938 with matching values |
| of 30,000 sat | 333 | 150 | 52; 326 |
| of 1,000,000 sat | 10 | 4 | 5; 9 |
| log-normal amounts (median 30,000, sigma 1.5), 1% refused | 80 | 27 | 37; 47 |
| guaranteed sat/vB for 30,000 and 1,000,000 sat | 2.7 and 121, with a free output | 2.7 and 124 | 2.7 and 119 |
| rules | | 20 | 15 |
| scenarios without a loss | | 42,495 | 40,012 |

These figures come from models and from the caps, not from running code. No real bitcoind has checked any of these designs.

**Provisioning** passed its models too. Voters cannot agree on a sum without an order, so with two liars each could admit only 3/5 of the reserve. The provisioning transaction itself competes for blocks,
which needed its own cap, an escalation, a 5% discount for each replaced version, and a split after the close. It had no spare block.
Its variants failed earlier:

| Variant | Objection |
|---|---|
| outputs prepaid at the highest feerate | A forward of 30,000 sat needs nine times its amount. |
| a fixed slack for replacements | A hostile node can use it repeatedly. |
| ending a budget after 34 blocks | A signed provisioning stays valid until its input is spent. |
| fee outputs from the wallet | They lock funds in advance, or delay the usual close. |

**Fee outputs in advance** replace the sum by a question that a quorum can answer without an order: does another request name this output? The price is capacity. Mixed traffic needs two to four times the reserve,
and a force close retires its outputs at 101 vB each. [Paying from budgets](budget-claims.md) has the claims' side.

## Why each rule is there

`crates/model/src/budgets` has two exhaustive models with 7 voters, two of them lying. Each weakened rule has a violation there. The real voter has 20 such mutations
(`cargo test --workspace --test sim -- --ignored budgets::mutations`).

| Weakened rule | Result |
|---|---|
| a voter ignores its pending steps, or K statements admit | One output is admitted twice. |
| a budget ends when it is resolved, or after one confirmation of its spend | A voter with a lagging view admits the output again, while a signed fee can spend it. |
| a voter signs the end of an output that it does not find | The node keeps these statements for an output that confirms later. |
| the step that makes a budget obsolete also ends it | The node hides that certificate, and a watchtower spends an output that has a new budget. |
| a voter with a close still votes for an offer | The watchtower has not read that forward's budget. |
| the watchtower reads any quorum after the close certificate | Its honest members may all lack the close, with both results above. |

No model combines these with the fee market. Ids, late statements, archived states, the check of the values, the limit on small forwards, rotation and the migration have tests on the real voter, and no model.

## Decisions while building it

| Question | Choice | Why not the other |
|---|---|---|
| Where statements are verified | before a vote, outside the transition | A replay after a crash or a rotation would verify five signatures for each budget, under a roster that may have changed. A watchtower that reads a pending admission must therefore verify them itself. |
| How a voter finds conflicts | an index from outputs to slots, which outlasts archiving | It records a request before it looks, so of two concurrent requests at least one finds the other, and no lock spans the ledger's look-up. |
| How a watchtower records a close | `RecordClose`, which stores a close request without a vote | A vote to close fails on a voter that has revoked that commitment or is in a ballot, and the peer may have closed. A new flag would have needed its own path through reports and rotations. |
| Who names an output's spend for an end | nobody: the ledger view keeps the spends of tracked outputs | A voter that lacks the spend only withholds its statement. |
| How a device counts small forwards | a stored record of those that it has signed | A sum over the routes in its states needs no write. But a hostile node could then leave routes with distant expiries on unfunded channels, which would block small forwards after its key is replaced. |
| A forward that is pending at the upgrade | only a voter whose own disk has it in an older format needs no budget | K votes would have let the others follow. But one honest vote does not show that a step is old, so a hostile node could have had a forward certified by voters that cannot report its budget. |

## Steps that turn invalid

With the table off a forward's path, its attached checks were left for slot 0 alone. Every step whose checks depend on a limit or a block now carries them, which deleted the withdrawal of outdated steps,
earlier votes, the 20 s grace period and a stored record. The `forwards` model has the variant (`has_attached_checks`), and finds no loss with one route and timeouts. A forward keeps each voter's own check,
because checks never expire. The cost is one round without a write for a fail-back, an opening or a fee update.
