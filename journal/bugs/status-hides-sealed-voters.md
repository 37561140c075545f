# `status` counted sealed and stale voters as usable

## How it showed

A model-run test of rotations interrupted `switch`. `status` said "can close" while the sealed voters refused every close. A model-run test of the clients got no
problem from it while stale ledger views left no update quorum.

## Cause

A voter's status omitted the seal, and only devices' ledger views were counted.

## Fix

The state `sealed` counts toward no quorum and clears the readiness gauges. The problems `sealed_voters` and `stale_voters` name the remedies.

## Rejected

The client's own link state stays as it was, because a watchtower needs sealed devices for its claims.

## Cost

None.

## Tests

`rotation/status_hides_sealed_voters`, and the unit tests of `status`.
