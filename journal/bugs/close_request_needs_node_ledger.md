# A force close reached no voter while the node's bitcoind was down

## How it showed

A model-run test of the clients ran `channel close --force` after 63 s without the node's bitcoind. No watchtower closed the channel.

## Cause

A pass returned on a stale view before it requested the close, which is what tells the watchtowers.

## Fix

A pass with a stale view has the commitment signed, unless the funding output is known to be spent. It requires a failed synchronization,
because every view is stale at a start, and a restart would otherwise sign for channels that have long been closed.

## Cost

The devices can sign a commitment that a close during the outage has made useless.

## Tests

`regressions/cases/onchain/close_request_needs_node_ledger.py`.
