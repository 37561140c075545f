# A replacement's updates skipped the peers' rules

## How it showed

A model-run test of the gateway added an offer after `CreateClosingNonce`, in a call with `dropped_tickets`.

## Cause

The checks were skipped for every replacement, so that none could block its probe.

## Fix

They apply to a replacement's updates, and only its probe is exempt. A refusal names an offer of that call, even if a recorded one fails the check, so
omitting the named offers always leads to a replacement that is recorded.

## Tests

The report's case in `regressions/`.
