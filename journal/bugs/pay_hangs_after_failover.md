# `pay` never returned after a failover

## How it showed

Two model-run tests started a standby while `pay` waited on the first node. The standby settled the payment, and the command kept waiting.

## Cause

The control socket checked for fencing only when a request arrived, and a fenced node's channels report no outcome.

## Fix

Every request but the history ends when the node is fenced. One that can move funds, close a channel or change a fee is then pending (exit status 3),
whatever its error.

## Cost

None.

## Tests

The cases `pay_hangs_after_failover` and `pay_hangs_on_fenced_node`.
