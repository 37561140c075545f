# A route to a slot without a channel could not be removed

## How it showed

A model-run test of the gateway left `Route.slot` unset. The route was accepted, and its HTLC could never be failed.

## Cause

`check_ticket` passed if the slot had no channel, but only a channel can cancel a ticket.

## Fix

It returns `INVALID_ARGUMENT`, for `route_htlc` and `add_part`.

## Tests

The report's case in `regressions/`.
