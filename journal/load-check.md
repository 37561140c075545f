# The load check

**Problem.** The only check of real processes under load was a patch of 2,200 unlinted lines, with its own copy of the cluster. Nothing ran it, so it no longer matched the gateway's calls or the fee reserve.

**Decision.** [`loadcheck/`](../docs/testing.md#load-check) replaces it. It extends the cluster of `regressions/harness` and the gateway channel of `interop`.
The record is one file, so the checker's self-tests run on two stored records, and do not depend on what a random run happens to contain.

| Dropped from the patch | Why |
|---|---|
| its own BOLT 8 code | `pyln` has it |
| worker processes for the gateway's load | One process suffices for the rates below. It limits a run to about one core of Python. |
| other shapes than 3-of-5, keyed anchors, samples of memory | The shared cluster has one shape, and `bench` measures resources. |
| the scripts for upgrades from `5aad9f0` and for a hostile caller | They were no part of the check. `git show 553eb155:journal/bugs/load-check.patch` has them. |

New are rollbacks of the node and the watchtowers, all host faults for watchtowers, slow disks, flapping links, an empty wallet, amounts around the budgets' bounds, `SettlePayment`, and the check that all fee outputs are free.

## The patch's exemptions

A model compared each with the documents.

| The patch excused | Now | Basis |
|---|---|---|
| 3,000 sat missing from any close | removed | none |
| any output or forward below 10,000 sat | below 6,000 sat, or a write-off at its height | budgets start there |
| a close 22 blocks before any incoming expiry, or up to 20 s after the HTLC's removal | half of the largest `min_expiry_gap_blocks`, with a known preimage, until 5 s after the removal is irrevocable | the node's deadlines |
| a forward with a gap of 30 blocks | 34 | the policy |
| a failure of a peer-funded channel before `channel_ready` | removed | none |
| an evicted withdrawal that had exit status 0 | only if another transaction took its input | the tracker's rule; see c below |
| a close with exit status 1 and "already closing" | removed | none |
| a second payment of any part on a breached channel | only if its fulfillment was revocable | the penalty takes that back |
| a history without the fulfilled HTLCs of a force-closed channel | only without those that the close resolves | the history's entries |
| a channel that never shows as closed, if an HTLC ended on the ledger | only with an HTLC below 6,000 sat | abandoned outputs |
| allowances of 2% of the limit at the end | every fee output must be free | none |
| audit findings that need the liars | removed | none occurred |
| a refused repetition on any closing channel | only `ABORTED` after a deadline | the gateway's replays |
| an unpunished breach of an unacknowledged secret | kept | P5 covers acknowledged secrets |
| a stall with K faulty voters, counting a disputed one | kept | P8, and the runbook's rule for disputes |
| a rotation that a ballot refuses, if its abort succeeds | kept | the rotation's interruptions |
| exit status 1 of a partly paid hash | kept | paying once |
| a channel that a simulated peer funded without `funding_signed` | kept | the node never agreed to it |
| the history after a failover or a lost disk | kept | the history is local |

One exemption is new: a watchtower continues after a failed write. The first runs reported that, but it can rebuild those files.

## Runs on fee outputs and certified receipts

A model that wrote neither ran these with debug builds, on 2 to 3 cores each of a machine with a load average of 35 to 850. Each had the scenario's faults, and the default `fee_reserve_sat` of the check (40,000,000) unless stated.
The rate is HTLC changes a second, over the whole load and outside outages. A forward has four.

| Scenario | Commit | Channels | Load, s | Rate | Checks | Result |
|---|---|---|---|---|---|---|
| `node` | a74d677b | 60 | 120 | 41, 65 | 26,761 | a |
| `gateway` | a74d677b | 80 | 120 | 39, 43 | 19,137 | a |
| `watchtowers`, with a funded wallet | a74d677b | 60 | 60 | 45, 40 | 11,651 | a |
| `takeover`, reserve 10,000,000 | a74d677b | 80 | 150 | 57, 83 | 48,509 | b |
| `takeover` through the gateway, reserve 10,000,000 | 226dece2 | 120 | 150 | 58, 73 | 36,029 | clean |
| `recovery` | 81e8ff22 | 50 | 50 | 49, 55 | 8,913 | c |
| `rotation` | 81e8ff22 | 60 | 100 | 47, 48 | 25,436 | clean; one of three rotations was refused |
| `rotation` through the gateway | 81e8ff22 | 80 | 100 | 35, 45 | 15,128 | clean |
| `watchtowers`, reserve 10,000,000, pool 400,000 | 81e8ff22 | 80 | 45 | 94, 129 | 17,022 | clean |
| `watchtowers`, pool 400,000, with 80 held forwards | 81e8ff22 | 80 | 20 | 61, 68 | 6,073 | clean |
| `history` | 81e8ff22 | 60 | 120 | 42, 40 | 27,319 | clean |
| `availability`, without closes | 81e8ff22 | 500 | 60 | 173, 174 | 74,560 | clean; 1 of 2,351 forwards refused |
| `node`, reserve 2,000,000, empty wallet | c2d0f47a | 100 | 150 | 49, 59 | 33,411 | clean; 1,200 of 1,605 forwards refused |
| `gateway`, reserve 2,000,000, empty wallet | c2d0f47a | 150 | 150 | 45, 51 | 29,938 | clean |
| `recovery`, empty wallet, with 60 held forwards | c2d0f47a | 60 | 20 | 54, 58 | 4,682 | clean |
| `node` | 72320c73 | 100 | 70 | 55, 60 | 25,050 | clean |
| `gateway` | 72320c73 | 100 | 70 | 51, 56 | 15,170 | clean |

No run lost funds, paid an invoice in part or twice, or exceeded a timed bound. In the 12 runs that end with a coordinator, `status` showed every fee output as free, before and after the last power loss.

- **a.** Only the watchtower's failed writes above.
- **b.** The checker's error: it expected a close 17 blocks before an expiry, but an amendment had raised `min_expiry_gap_blocks`. So the patch's 22 had a basis, which the review had missed. The record passes the corrected check.
- **c.** `wallet withdraw` exited with 0, and the ledger evicted the transaction. Before the next block, a second withdrawal chose the same input, so the first was never paid, and the node logged nothing.
  The tracker is documented to restore a withdrawal only while its inputs are unused, so the check now counts this case instead of failing. Exit status 0 still overstates it.

Two errors of the new code showed in the short runs for the stored records. The load held a payment after the blocks had sped up, and the checker ignored a preimage that a breach's HTLC transaction reveals.
One more `recovery` run was stopped without a result, because the sweep searched all 1,000,000 key slots. It now gets `--slot-count`.

**Not checked,** besides the [manual's list](../docs/testing.md#load-check): 400 changes a second, 2,000 channels, release builds, and a watchtower or a recovery that finishes a gateway's channels.
Freedom of the fee outputs is read from `status`, not from the voters' stores. The self-tests corrupt 37 things in the stored records; the comparisons inside the gateway's load, recoveries, rotations and most timed checks have none.

## Review of the three relaxed checks

Another model compared them with the promises and the documents, by reading.

- **The displaced withdrawal (c) is a bug, so its exemption is justified only while that is open.** `docs/on-chain.md` restores a withdrawal only while its inputs are unused,
  but exit status 0 means "done", and `docs/approvals.md` says that a running node keeps a withdrawal in the mempool until it confirms. No funds are lost, and nothing is paid twice.
  `onchain/withdrawal_cancels_evicted_withdrawal` is its expected failure. The exemption is also too wide: it accepts any spender of the input, including a funding, which the documents rule out. Only a claim needs it after a fix.
- **A watchtower may continue after a failed write.** The rule that a failed write stops the process is stated for the stores of voters, the node and the gateway, and P6 needs a watchtower that keeps claiming.
  But "it can rebuild those files" is wrong for `data/fee-budget.db`: a restart after a failed write forgets recent fees, so the watchtower can exceed `daily_fee_limit_sat`.
  The runbook admits that for a damaged file, and no document does for a failed write. The check skips watchtowers entirely, so it does not require the logged error either.
- **Close deadlines follow an amended `min_expiry_gap_blocks`.** That is right: `docs/on-chain.md` defines the 17 blocks as half of that setting.
  But the check takes the largest value of the whole run, including later, superseded and refused amendments. So it can excuse a close up to 5 blocks early. It should use the values in force around the close.

**Narrowed since.** An evicted withdrawal is now excused only if a claim took its input, or if the node may have restarted between the eviction and that spend. Bug c is fixed. A value of `min_expiry_gap_blocks` excuses a close only if it may have been in force once its deadline had passed:
from the start of a submission that was not refused, until 5 s after the next successful one. Both stored records still pass. The watchtower's exemption is unchanged.
