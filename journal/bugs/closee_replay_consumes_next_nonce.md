# The closee's replay consumed the next nonce

## How it showed

A model-run test of the gateway repeated `SignMutualClose` after `CreateClosingNonce`. It got another signature, and the peer's next proposal was
refused.

## Cause

One enum held either the unused nonce or the last signature.

## Fix

They are separate fields.

## Tests

The report's case in `regressions/`.
