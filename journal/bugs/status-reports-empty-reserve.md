# `status` reported a funded fee reserve as empty

## How it showed

A model-run test of rotations let three devices dial out. `status` said "CANNOT forward" while forwards worked.

## Cause

A witness followed no account, but reported a balance of 0, which was then the K-th highest.

## Fix

Witnesses now follow the reserve, which came with its redesign. If fewer than K voters answer directly, `status` uses the node's view.

## Cost

None.

## Tests

`rotation/status_reports_empty_reserve`.
