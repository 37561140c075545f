# A forward was not failed back if its channel closed during the last step

## How it showed

In a model-run test of the node, the next peer failed a forward, and sent `error` while the step for its last `revoke_and_ack` was in flight. The incoming
HTLC stayed until its expiry, so the upstream peer had to close a healthy channel.

## Cause

Only the future that submitted a step reported the HTLCs that it finished. A close dropped that future, but the client certified the step. The closed
channel's task adopted the state without its effects, or never if the step took over 2 s. A resumption after `Superseded` lost effects in the same way.

## Fix

`set_state` compares the two certified states, and reports each offered HTLC that has left. The closed channel's task adopts every later state
that the client learns. It also retries the cancellation of queued forwards after a timeout, where it used to wait for the close's depth.

The gateway keeps no such effects: its caller reads released tickets from the channel's state.

## Cost

One pass over a channel's HTLCs for each step.

## Tests

`lost_fail_back` and `lost_fail_back_without_quorum` in `regressions/`.
