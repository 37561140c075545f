# Stale voters and one failed forward stalled a channel until it closed

## How it showed

A model-run test of the clients stopped the bitcoinds of three voters, failed one forward and fulfilled another. The incoming channel sent nothing more, and was force closed.

## Cause

A fail-back needs a fresh view at an update quorum. The node checked only its own view, and a proposed step cannot be withdrawn.

## Fix

While stale views leave no update quorum, the client also checks a step against a stale view, and rejects it as "not yet" if it needs the ledger.
The node then defers only that item. The voters' rules are unchanged, and a voter that lies about its view could as well withhold its vote.

A round of checks before each fail-back was rejected for its latency. It would cover a step within one status poll (250 ms) of a view turning stale,
whose channel still waits for the voters' bitcoinds. [Fresh but lagging views](fail_back_needs_missing_block.md) were fixed later.

## Cost

In that state the gateway returns a retryable error for such an update, instead of waiting.

## Tests

`regressions/cases/node/stale_voters_block_channel.py`.
