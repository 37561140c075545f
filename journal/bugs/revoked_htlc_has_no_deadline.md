# The penalty on a forward had no deadline

A model-run test of the on-chain programs found this.

## How it showed

A peer confirmed a revoked commitment with a pending forward, while the 64-block estimate stayed below the feerate of blocks. The incoming HTLC
expired without a fail-back, so the upstream peer had to close a healthy channel.

## Cause

The peer cannot keep a revoked HTLC, so its penalty had no deadline and never rose above that estimate. But the fail-back needs the output spent at depth.

## Fix

The penalty on an HTLC that we offered has the deadline of its timeout, while the state lists it as unfulfilled. HTLCs that only the history has keep none:
their expiries are often past, which would raise their fees to the cap.

## Cost

Such a penalty, and those in its batch, pay what a timeout would.

## Test

`regressions/cases/onchain/revoked_htlc_has_no_deadline.py`.
