# Review of the allowlist, the gateway's resolver, the history and the last fixes

A short model-run review, mostly of the diffs and their callers. It found no theft, one outage and false history entries.

## A refused step stalled slot 0

Voters refuse an `UnroutePayment` once the payment's preimage is on the ledger. The interval after the node's check
includes any time for which the node is down or has no quorum. A restarted node obtained a decision for the logged step,
and slot 0 then stayed stalled even for a node with an empty log. In-process voters with a mock ledger reproduced that after a crash,
after a lost quorum, and with a lagging ledger view.

| Option | Verdict |
|---|---|
| A starting process abandons the step unless the promises require it. | Chosen first. Expired routes use the same code, and the node repeats the step with a new check. |
| Abandon it only if its check now fails. | No. The ledger view can be unknown at a start. |
| Voters skip the check for a decided step. | No. A hostile node obtains any decision, and would pay twice. |
| Move the check to the signature of the next part. | Complete, but the state would have to list the channels of removed parts, which changes its format. |

That left a permanent stall if the step had three of seven votes, or a decision. [Step checks](../docs/protocol.md#step-checks) replaced it:

| Option | Verdict |
|---|---|
| Abort a refused step, or finish it on the evidence of K votes. | No. With two votes, three refusals and two silent voters, the step may be either invalid or secretly certified. |
| Put an update quorum's signed checks in the step. | Chosen. It costs one round for each failed part of an approved payment, and no state changes its format. |
| Do so for channels too. | No. It would add a round to each forward, and a channel can close. Refusing the fail-back of a paid forward also saves its amount. |

The same request validates every step that a starting process may abandon, so the special cases for unroutes and for points of old keys are gone.
The one for expired routes remains, because voters accept those. The test is `pending_unroute_does_not_stall_the_payment_slot_after_its_preimage_confirms`.

## A misfunded channel adds false history entries

Reproduced on a local cluster. Two peers each pushed 900,000 sat, and named an unrelated output of 1,000 sat.
One transaction spent both outputs. The history then had two `channel_open` entries, one fee of 900,000 sat and a false balance
of 900,000 sat. No funds moved, and forwards continued. `close_account` should require that the outpoint has the channel's
script and value, and `record_transaction` keeps only the last close of a transaction.

Fixed since: a channel that never became ready counts only if the spend's single input is signed for its funding output.
Fetching the funding transaction instead would need a transaction index.

## Wrong suspicions

All but the first were settled by reading.

| Suspicion | Why it is wrong |
|---|---|
| `ChannelHistory::is_consistent` rejects pruned, shachain or partly copied history. | Every writer keeps its invariants. `store_matches_model` passed 100 cases with a reopening after each operation. |
| A peer or a block makes `scan_blocks` stop the node. | Only its first read of the store returns an error. RPC errors are retried, and `funding_sat` is at most the supply, so no sum overflows. |
| A forward's fee underflows. | The amounts are compared first. |
| `Settings` has two encodings of one value, or misreads old bytes. | Encoding 3 needs a script, and its tag would announce 2^32 - 1 keys in encoding 2. |
| A withdrawal of the whole balance avoids the allowlist. | The amount and the remainder go to the one checked script. |
| A gateway's caller grows the resolver's memory with secrets. | It keeps one for each known channel. |
| A step that a seal omits has a certifiable variant with valid signatures. | The header has the digest of the operations. |
| A rotation is both committed and aborted. | A voter records its vote before it publishes it, and the quorums share an honest voter. |
| A caller of `verify_quorum_of_any_roster` depends on dropped records. | None was found beyond the [table](rotation-review.md) of the earlier review. |
| A renewed close request releases a revocation. | It names the stored number, or the first unrevoked one. |
| `is_sealed` stops a voter that has not rotated. | Both compared rosters come from `to_roster` on the same file. |

## Not reproduced, and left

- A watchtower's poll now reads the mempool before it passes the records to the resolver. A mempool call that hangs delays
  that by the RPC timeout of 30 s.
- After a cancelled gateway call, the next block's deadline check can run before the new state is loaded, and close a channel
  whose HTLC that call has settled. This was [fixed later](gateway-resolver.md).
