# A small close evicted a large claim in its last block

A model-run test of the fix in [watchtowers_occupy_whole_reserve.md](watchtowers_occupy_whole_reserve.md) found this. That fix had caused it.

## How it showed

The reserve had one output, and the estimate rose from 1 to 2 sat/vB. A close for 50,000 sat, 17 blocks from its expiry, replaced the HTLC transaction
of 800,000 sat in that one's last block. The HTLC transaction could not take the input back, and the peer timed it out.

## Cause

The rule compared only feerates. We had reasoned that a replacement which pays more delays no confirmation. That holds for the input, but the evicted claim loses a block.

## Fix

Each pass records the last block and the forward total of its claims (`preemption/priority.rs`). Every process has passes on every closing channel, so it can rank
another's transactions without messages. A holder has the merged priority of its descendants. [The rule](../../docs/on-chain.md#freeing-a-fee-input) protects a holder that is larger or
has precedence, and lets a claim with precedence take an input at any feerate, which also undoes a wrong eviction. A holder that no pass has seen yet,
as after a restart, is protected until its bump request times out.

| Rejected, by reasoning | Why |
|---|---|
| An earlier deadline always wins | A small or overdue claim at its cap would starve a large one. In a bulk close, claims would evict each other and their splits of the change. |
| A larger amount, or amount per remaining block, always wins | It loses a small claim in its last block where both could confirm. |
| Computing whether a holder can rise | That depends on another process's budget. A timeout covers every reason. |

## Cost

A claim can wait 30 s or two blocks for a larger holder. A read of the holders makes a few more calls for each. Claims in their last three blocks can replace a
holder that would have confirmed, for 1 sat/vB more.

## Tests

`regressions/cases/onchain/preemption_evicts_more_urgent_claim.py`; `replacement_follows_deadlines_and_forward_totals`.
