# One hanging RPC method kept a process from reading blocks

## How it showed

A model-run test of the clients held each `estimatesmartfee` for 35 s, with 40 closing channels. The node's view went stale.

## Cause

All calls shared 12 permits, and calls of different methods shared batches.

## Fix

A method holds at most 8 permits, and has its own batches. Permits that only the synchronizer may use would not have protected broadcasts and look-ups.
Two methods that hang together can still take all permits.

## Cost

One method has 8 concurrent requests instead of 12.

## Tests

`hanging_method_delays_no_other_method`.
