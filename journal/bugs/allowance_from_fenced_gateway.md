# A fenced gateway approved the preimage of a failed HTLC

## How it showed

A model-run test of the gateway called a replaced gateway. `RequestAllowance` accepted an HTLC that the successor had failed, and the successor's
slots got `INVALID_ARGUMENT`.

## Cause

Each call had to confirm the epoch by itself, and the common path did so only for two status codes.

## Fix

A gateway that knows it is fenced ends every unary call with `UNAVAILABLE`. Every other error, and the replay of a signature or revocation, first
confirms the epoch. `RequestAllowance` also finishes the slot's pending steps, needs an update quorum, and refuses a force-closing channel, as the
node does.

## Cost

`RequestAllowance`, those replays and malformed requests take one more round.

## Tests

The report's case in `regressions/`, and the end of `allowance_for_a_received_payment_needs_a_funded_reserve`.
