# Pinning and missing fee estimates

## Problem

A review lost a forward in two ways: the peer kept its preimage claim unconfirmed until the incoming
HTLC had expired (fault 10), and a missing estimate became 1 sat/vB while blocks took 30 (fault 12).
By reading, a pinned commitment could not be moved either (fault 13).

## Why the checks missed them

- **10.** The simulated ledger had one feerate for admission, mining and estimates, so whatever a peer
  broadcast was in the next block. No transaction could be visible and unconfirmed.
- **12.** For the same reason the estimate was always present and exact. The escalation ran only in a
  unit test, and no test needed blocks for both the commitment and its HTLC transaction.
- **13.** The ledger had no descendant limit and let any package replace anything, and the simulated
  peer could not spend its anchor.

The ledger had been written from what the product needs, not from what bitcoind does.

## The ledger

It now follows Bitcoin Core 29, from `validation.cpp`, `txmempool.cpp`, `policy/policy.cpp`,
`policy/rbf.cpp` and `doc/policy/mempool-limits.md`. The stored copies had no tags; 29 is inferred from
their content (carve-outs, change sets, ephemeral dust, no signaling), and the two policy files were
from later versions. Block selection, the version 3 rules and the count of 100 evictions are from memory.
No bitcoind was available to compare with. 2,000 packages, 144 blocks over a full mempool and the block
that takes them run in under 1 s on a loaded machine.

The faucet chains all its transactions, which would break the limit of 25 in every benchmark. Splitting
it would change the outpoints that stored fixtures replay, so its transactions count as confirmed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The peer's commitment is in the mempool. | A child on our anchor, by `sendrawtransaction`. | Replacing it, as before: that pays for up to 101,000 vB, and Core refuses a package against two descendants at any fee. |
| How do devices know the peer's commitment? | The request carries it, and it must spend the funding output as a commitment. Only one that we signed can confirm, so revoked, replaced and hidden versions need no record. | Rebuilding the versions from the state, which lacks the revoked ones. |
| The anchor's stake | The node's cap leaves out HTLCs that return to the peer. | The same for the watchtower: a preimage that is recorded outside the state would have had a cap of 0. |
| No estimate | 20 sat/vB, then equal factors up to the cap at the deadline. | A feerate that depends only on the height, which pays half of the funds after a late start. Recent blocks' feerates, which are 0 on an idle chain. |
| The factor | 1.5 to 4. | A fixed 1.5, which rises 5 times in the watchtower's 4 replacements of an anchor spend. No upper bound, which jumps to half of the funds after one missed block. |
| Cycling | The process remembers its last feerate for each output. | The mempool alone: each eviction reset the feerate to the estimate. |
| Too few wallet outputs | Slow claims take at most half. | Taking the output from a stuck claim: an anchor spend cannot, because a replacement may add no unconfirmed parent. No chains at all, which allows one HTLC transaction for each output and block. |

## Found on the way

- An evicted claim's wallet output stayed out of the pool until the next block, so one eviction in each
  block defeated a wallet with one output.
- Descendants of our own HTLC transaction made its replacement cost more than its cap.
- Two small HTLCs at their caps held both wallet outputs, and a forward of 299,000 sat got none.
- A replacement with one more input could have a lower feerate than the original, which Core refuses.
- A restarted node ignored a breach in the tip block until the next block, in 3 of 6 runs: its
  follower knew the spend before the resolver had the channel.

## Wrong guesses and what is left

- The carve-out was taken to be permanent. Core 31 has removed it, so there the defense of fault 13 is
  only the attempt to replace the peer's commitment. The model has no cluster limits, so that path has
  no test. The fix is a channel type with version 3 commitments.
- A hostile node can pin with claims that devices sign (by reading, not reproduced). A sequence of 1 on
  wallet inputs would exclude ancestors, but funding transactions could still descend from the change,
  and a batch of the peer's HTLCs is large by itself. Closing all three ends chained fundings and
  chained claims. A higher cap for the watchtower would protect only forwards above 505,000 sat for each
  sat/vB of the pin. [The review](on-chain-review.md) later reproduced it, and bounded the pin to 16 inputs.
- In the copy of `validation.cpp` that was read, the replacement carve-out adds the size of the conflict's
  descendants even if they are not the commitment's. A peer may be able to exceed the size limit by more
  than 10,000 vB that way, which would exclude our child. Not tried.
