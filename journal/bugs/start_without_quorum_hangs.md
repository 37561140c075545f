# Calls hung while a gateway started without a quorum

## How it showed

A model-run test of the gateway restarted it with three voters paused. Calls ended only at their deadlines.

## Cause

The server accepted no connection until the client had recovered.

## Fix

It serves at once. A call waits 750 ms for the recovery, and then returns `UNAVAILABLE`.

## Cost

A slow start now answers `UNAVAILABLE`, also to `GetInfo`.

## Tests

The report's case in `regressions/`.
