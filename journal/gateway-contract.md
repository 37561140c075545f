# The gateway's contract

## Problem

The `.proto` promised that every call can be repeated, and that two status codes change nothing. The only
test made each call twice in a row with equal arguments. Twelve new tests failed on that code.

| Kind | Cases |
|---|---|
| A refused call changed the channel | `SignMutualClose` certified `Shutdown` and consumed the closee nonce before its checks. An offer that failed a sign check stayed recorded. |
| A replay failed the channel | Every refusal of a peer's message became `ABORTED`, also for an old number or new signatures on a held commitment. |
| Other arguments passed for a replay | Any subset of a commitment's updates; any updates with the held signatures; `SetupChannel` with three equal fields; any point in `ActivateChannel`; any approval for a known hash. |
| A replay changed the channel | An old `route_htlc` tied the HTLC to a ticket whose release was forgotten, so it could never be failed. |
| Node and gateway disagreed | One refusal by the voters failed a gateway channel, even of a funding or closing signature. The node waited for a second one. |

## Recognizing a replay

| Option | Outcome |
|---|---|
| The state has the call's effect | The old rule. It cannot notice a missing update. |
| The state shows exactly the call's arguments | Sound, but the next revocation erases which commitment an update came with. `ValidateHolderCommitment` could no longer be repeated after `RevokeHolderCommitment`, which used to work. |
| A table of all calls and responses | Not built. Unbounded, and one more sync for each call. |
| Digests of the last call of each kind in the step's note, and the exact state as the fallback | chosen |

The note is at most five digests, and is logged with the step anyway. The fallback serves an empty disk, and
covers every retransmission of BOLT 2. What neither proves is `FAILED_PRECONDITION`.

## A sign check after the step

Devices make sign checks after the vote, so that those cannot split it. A refusal therefore follows a change.
The gateway now makes the same checks first, in its own view. For the remaining cases there were two options.
A new status code would break existing programs, which replace the commitment on `FAILED_PRECONDITION` with
`lnquorum-htlc-id`. So the call that made the change returns `UNAVAILABLE`, and the repetition, which changes
nothing, returns the old status. One flag in `LockedSlot` applies this to every error after a step.

## Retry, drop or fail

`ErrorPolicy` in the client decides from the error and from what the call was for. A refusal by K voters
fails the channel only if it lasts one second on one state. Counting refusals, as the node did, would let a
caller that retries at once fail the channel within milliseconds.

## Fencing

`resume_slot` confirms the process's epoch with one round, and every gateway call used it. A call that
certifies a step needs no such round, because the voters fence the step. So the gateway confirms the epoch
only in `GetChannel`, for a replay, and before `FAILED_PRECONDITION` or `ABORTED`. This was not timed.

## What remains

A charge enters the allowance book before the devices sign. If they then refuse a funding transaction that
passed the gateway's own checks, `SignFunding` returns `FAILED_PRECONDITION`, and the charge still counts
against `daily_fee_limit_sat`. The channel is unchanged, and a repetition adds no second charge.
