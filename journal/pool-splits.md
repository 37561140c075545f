# Splitting the pool

## Problem

A budget buys about 90 sat/vB for a forward of 100,000 sat. Above that, its close needs an output of the pool, and one deposit leaves a pool with one output.
Format 5 split the reserve in advance. The fee outputs deleted that split, which left two losses that format 5 did not have:

| Case in `regressions/cases/onchain` | Loss |
|---|---|
| `capped_claims_outnumber_outputs` | At 150 sat/vB one output paid for one close in a block, and 17 of 28 forwards expired. A close could split its change only up to half of its cap. |
| `stuck_close_holds_whole_pool` | A heavy close stayed in the mempool at its cap. Its fee exceeded the cap of a later, smaller forward, which so got no input. |

## Options

| Option | First case | Second case | Objection |
|---|---|---|---|
| Keep about eight outputs | passes; 4 blocks | passes | It fails if the split has not confirmed, and k outputs serve only k closes in a block. Eight parts of a pool of 500,000 sat each pay at most 62,000 sat. |
| A separate split once claims wait | not built | not built | It competes with those claims for the only output, and costs 180,000 sat for 28 outputs, above the limit on maintenance. |
| The budget pays the whole close | not built | not built | The HTLC transaction then needs the pool instead, and loses its guarantee. |
| **Extra outputs raise the claim's cap by their weight** | passes; 4 blocks | fails | A splitting claim can pay about three times its own cap. |
| **That, and format 5's split of a pool of 2,000,000 sat or more** | passes | passes | Two rules. |

With the raised cap, a claim that could confirm alone also confirms with 16 more outputs, so the outputs multiply by 17 in a block. Each of them costs 43 vB, and exists only for a claim that waits.
The model in `crates/onchain/src/change_split` needs 4 blocks for 28 closes, and 5 for 200 or 2,000, under both mempool policies. With the old cap it needs one block for each close.
The planner's model got the same transactions as a new source of fees, and lost no guaranteed HTLC in 30,000 scenarios.

A version with such outputs can exceed the cap of any version without them. So its replacement keeps their number, whether that is its own next version or another claim that takes its input.

## A hostile node

It cannot spend the pool, and it cannot stop a claim's own split. It can exhaust the limit on maintenance, so that no split in advance takes place. And it can hold every output with heavy closes that stay
at their caps, as in format 5. No number of outputs prevents that, so only the budgets are a guarantee.

## Wrong guesses

- **"The raised cap fixes the whole kind."** It fixed the reported case, and the existing cases with stuck closes passed with one output. But their stuck closes never reached the pool, because their budgets already paid half of the stake.
  With a forward of 510,000 sat the close takes the pool's output, and the second loss appeared.
- **"A maintenance can lease its input while it submits."** It runs after the same read as the claims. While the ledger rejected it, its lease made their passes fail again and again. It now only checks that no claim has leased an input.
