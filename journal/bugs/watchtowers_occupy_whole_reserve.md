# Slow closes held every fee input

This file also covers `fee_rise_locks_reserve`. A model-run test of the on-chain programs found both.

## How it showed

With an empty wallet and a full reserve, the upstream peer timed out a paid forward of 800,000 sat. Nobody was hostile.

- Two watchtowers each gave one of two outputs to a close without a deadline, at the 64-block estimate.
- Eight closes with distant deadlines took all eight outputs at 1 sat/vB, and then the feerate rose to 20.

The simulated ledger gives one estimate for all targets, which had hidden both.

## Cause

The rule that slow claims occupy at most half of an account applies only at selection, and in one process. Nothing freed an input afterward.

## Fix

A claim within 12 blocks of its deadline that finds no input reads the mempool's claims on that account (`preemption.rs`). It replaces the
cheapest one that pays less than its own estimate, or that has missed a block; then it pays 1.5 times that one's feerate. If no replacement
succeeds, those claims' own passes raise them to that feerate. Fundings, withdrawals and payouts are never replaced.
That rule lost forwards in three ways; [preemption_evicts_more_urgent_claim.md](preemption_evicts_more_urgent_claim.md) has its successor.

| Rejected, by reasoning | Why |
|---|---|
| A stricter check at selection | It cannot see a later fee rise, or a transaction that another watchtower's bitcoind has not relayed yet. |
| Only raising the slow claims | Half of a small stake may not buy the feerate, and it costs a block. |
| Only replacing them | Core 29 refuses a replacement with a new unconfirmed parent, which a commitment with keyed anchors is. A large close's fee can also exceed the claim's cap. |
| Replacing any claim with a lower feerate | Urgent claims would bid each other up within one block. |
| Comparing only with the estimate | A close that pays a wrong, low estimate would keep its input. |

[mempool-pinning.md](../mempool-pinning.md) had rejected replacement because of that Core 29 rule. It does not apply to a zero-fee package or an HTLC transaction.

## Cost

The replaced close waits for the next free input, and the urgent claim pays at least its fee. While claims wait, a process reads the holders at most once a second and block.

A holder still keeps its input if it is at its cap and cannot be replaced.

## Tests

`regressions/cases/onchain/watchtowers_occupy_whole_reserve.py` and `fee_rise_locks_reserve.py`; `onchain::pinning::preemption`, whose three tests
fail on the earlier binary.
