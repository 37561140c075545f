# The devices refused the claims of a node without a fee estimate

## How it showed

A model-run test of the clients removed only the node's estimate, and stopped the watchtowers. A breach went unpunished.

## Cause

The node derived the devices' cap from its own feerate, here the fallback of 20 sat/vB, and repeated the refused fee. An estimate well above the devices' had the same effect.

## Fix

A voter's status has its feerate. The node takes the cap from the K-th highest of the devices' once that has been below its own for 5 s.
The delay covers the devices' poll after a rise, when a claim at the old cap could miss a block. Parsing the cap from a refusal was rejected: one lying device would set it.

## Cost

The status has a new field. Such a node's first claim waits for a retry after those 5 s.

## Tests

`regressions/cases/onchain/node_without_estimate_cannot_claim.py`.
