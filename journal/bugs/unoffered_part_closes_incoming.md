# A routed part that was never offered closed its incoming channel

## How it showed

A model-run test of the gateway routed two parts with one hash and offered one, which the peer claimed on the ledger. The other could not be unrouted,
got no event, and its channel was closed at the deadline.

## Cause

Voters match a release against the ledger by payment hash, but the resolver reported preimages only for offered HTLCs.

## Fix

The resolver, which the node shares, sends `HtlcFulfilled` for every route into the channel whose preimage the close reveals. The voters' rule stays:
equal HTLCs have equal outputs, so the ledger does not show which was claimed.

## Tests

The report's case in `regressions/`.
