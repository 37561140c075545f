# On-chain resolution without stored state

## Problem

The node, a watchtower and recovery must all get funds out of closed channels, possibly at the same
time, through restarts and reorganizations. The watchtower has only the voters' records, and the node
may be hostile.

## Decisions

| Question | Chosen | Rejected, and why (by reasoning; none was built) |
|---|---|---|
| What a resolver stores | Nothing. Each pass derives its claims from the records, the ledger view and the mempool. | A state machine per output: it needs undo for reorganizations, and two processes would each need the other's state. |
| How it knows what is broadcast | `gettxspendingprevout` and `getmempoolentry`. | A table of own attempts: blind to the other process and empty after a restart. |
| What a device is asked to sign | Inputs, a purpose and a fee. It derives scripts and outputs. | A transaction that it checks: every field is one more check to forget. |
| Whom to believe about old secrets, HTLCs and uncertified steps | The closing transaction. The peer's anchor authenticates a point, and each HTLC must match an output. | Verifying history against its running hash: that reads up to a million entries for one secret. |
| Batching | One transaction for each channel, class of claim and mempool spender. | One for many channels: cheaper, but one peer's conflict would block them all. |

## Fee caps

A cap of 50% of the value at stake is not enough when the wallet pays. A hostile node and peer can
put a large HTLC that returns to the peer on a commitment, and burn half its value from the wallet in
one anchor spend. They could also create outputs with the script of an HTLC and have the wallet pay
for each. So such claims must spend the commitment that the close certificate names, and have a
feerate cap. What remains is about 240,000 sat of fees for each small commitment that the attacker
closes (500 sat/vB on about 480 vB), and more for one with many HTLCs.

## What went wrong

- **A watchtower checked deadlines on old records.** After a partition from the voters it would have
  closed channels for HTLCs settled long before. Found by reading. It now checks right after a poll.
- **A rescan blocked the follower.** One funding outpoint that was spent years ago, which a hostile
  node can name, would have kept every view stale for hours on a real chain. Found by reading.
  Rescans now run beside the tip, in windows of 16, 256, 4,096 and all blocks.
- **One of 2,000 breaches went unpunished** in the first bulk run. The log showed that the node took
  the commitment for an unrevoked one. The likely cause, not confirmed from the records, is a
  `revoke_and_ack` in flight when the block arrived, which a closing channel dropped. The node now
  gives each received secret to the resolver at once. The next 7 runs had no unpunished breach.
- **A claim whose capped fee the mempool refused was signed again every 5 s.** It now counts as
  abandoned until the next block.
- **`recover wait` ignored a breach until the next block,** in 2 of 5 runs under load. Its follower
  already knew the spend, and the resolver's first check ran before the records arrived. New records
  now cause a check.

## Figures

2,000 channels at once, 3-of-5 with two witnesses, dev profile, 32 cores. Other builds and tests kept
the load average between 100 and 220, so these are upper bounds, and too noisy to compare versions.

| Run | Slowest accepted transaction, each run |
|---|---|
| force close, stores on tmpfs | 3.1, 6.5, 6.9 s |
| breach, stores on tmpfs | 0.9, 5.0, 6.1 s |
| force close, stores on a busy disk | 2.4, 5.0, 10.5, 11.6 s (two miss the 10 s target) |
| breach, stores on a busy disk | 1.4, 4.4, 6.1, 6.3, 9.0 s |
| force close with 1,996 anchor spends, busy disk | 5.7 s |

The guess that 12 connections to the ledger limited a bulk close led to batching of concurrent calls.
Its gain could not be separated from the noise: 5.0 and 10.5 s before, 2.4 and 11.6 s after.

With 100,000 watched outpoints under the same load, the first look-up of all took 2.5 s and a new
block was reported after 15 ms
(`cargo test -p lnquorum-sim --lib follower_watches -- --ignored --nocapture`).

## Funding transactions and withdrawals that do not confirm

A funding transaction cannot be replaced, because both first commitments name its txid, so a child
spends its change. A general request for a wallet-to-wallet fee would let a hostile node burn the wallet
with no channel at all. The child must therefore descend from a certified funding txid, which at most
doubles the fee for each key slot. A withdrawal is replaced instead: its approval names an input, so only
one version confirms. Its change is no longer offered to funding transactions before it confirms.
