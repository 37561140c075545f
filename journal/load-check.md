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
| an evicted withdrawal that had exit status 0 | removed | 0 means done |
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
