# Closes that survive a restart, and the rules that the gateway shares

## The problem

Five of 25 cases adapted from public bug reports failed on the node's closes, and one on a silent peer.
A closing transaction was sent once and forgotten. Its fee was for 616 weight units, so a 42-byte script
gave 154 sat where the mempool required 162. Three commands reported more than had happened.

## Where a close is stored

| Option | Result |
|---|---|
| the note of a step | Rejected. A note needs a step and so an update quorum, and a force close is pending exactly when there is no quorum. |
| the voters | Rejected for the same reason. They already store a force close that has reached them. |
| a new file of the node | Rejected. It needs its own checksums, lock and simulation. |
| an annotation for each slot in the client's log | Chosen. It shares the log's group commit, checksums and simulated disk. |

The annotation is lost with the disk. The voters still know that `shutdown` was sent, so the close is
negotiated again when the peer connects. Only the operator's force close is stored. A channel that fails
for a violation may have been judged on a replaced process's stale state, which must not outlive it.

It keeps one transaction for each closer. A list of the last few would let the peer push ours out.

## Raising the fee

A mutual close has no deadline, so one that is in the mempool is replaced only when the operator repeats
the command. One that the mempool refuses is proposed again whenever the estimate exceeds its fee. The
devices' refusal of a replacement would have failed the channel, like any refused step, so it is only logged.

## An evicted funding transaction

The task stopped broadcasting when the close began, but remembered that the mempool had the transaction,
which also disabled the timeout of 2,016 blocks. The first idea was to broadcast unconditionally. That would fund
a channel whose funding the voters had refused and that the operator or the peer had since failed, only to
close it. So the annotation records the first accepted broadcast, and a close before it drops the plan.

## A wrong guess

`channel close --force` also printed "closed by" for a transaction that no mempool had. The first test raised
the mempool's minimum feerate, and passed on the old code: that rejection was reported. The fault needs
another spend in the mempool that the anchor's fee cap cannot replace. The command now asks the ledger.

## The reply timeout

No BOLT gives a value. 60 s is what the node already allowed for `accept_channel`. The timer runs only while
the task is idle and none of the peer's messages is queued, so the node's own overload disconnects nobody.
It is keyed by the owed message and its commitment number, so other traffic does not reset it. It costs one
timer registration for each wait on the peer, which was not measured.

## The node's rules, compared with the gateway's

| Rule | Decision |
|---|---|
| An offer leaves the funder's reserve, and our fee spike buffer. | Shared. The comparison also showed that the node ignored the peer's HTLCs that the same step received. |
| `shutdown` waits for the revocation of a replaced commitment. | Shared. |
| The peer's closing script is valid. | Shared, with the construction of the proposal. |
| No offer follows `shutdown`, or forwards from a closing channel. | Added to the gateway. The node stops earlier, at the operator's request. |
| Expiries keep 10 blocks, and the gap 6, inside the devices' limits. | Node only. A minimum of 20 blocks would refuse a last hop of 18, and the gap is the caller's routing policy. |
| `update_fee` leaves the fee spike buffer. | Node only. The voters enforce the reserve, and the feerate is the caller's choice. |
| The closing fee covers the size. | Node only. The caller chooses the fee, and can raise it. |
| A funding outpoint is unique. | Node only. It protects channel ids, and the gateway addresses slots. |
| An HTLC that crosses our `shutdown` is not routed. | Node only. It needs the order on the wire. |

The gateway checks the fee on the state after a dry run. The node's check on the state before the step
would refuse an offer whose funds a removal in the same call frees.
