# An unreserved allowance slot hung forwards

## How it showed

A model-run test of the operator's tools mistyped `allowance_slot`. Forwards were neither offered nor failed, and `status` reported no problem.

## Cause

Only the slot's range was checked, and the table's task retried the permanent error.

## Fix

`propose` requires a certified state of the slot without a channel. If such an amendment is in force anyway, the node and the gateway refuse new HTLCs, and the node
tells `status` why.

## Cost

One more round in `propose`.

## Tests

The report's case in `regressions/`, and `unreserved_allowance_slot_fails_forwards_and_is_reported`.
