# Preimages outside the sequence

## Problem

Voters learned a preimage only from a `Fulfill` in a commitment. While the peer owes a revocation, no
commitment can be signed. A peer that goes offline in that state keeps the preimage from the voters, so
the watchtower neither closes nor claims. A node behind the gateway has no resolver of its own, and lost
300,000 sat in `claim_htlc_with_late_preimage`. The reference node kept such a preimage in memory, so it
lost the HTLC if it died: it reveals an invoice's preimage for one part while the peer of another is offline.

## Why the existing checks missed it

Every on-chain test ran the reference node, whose resolver has the preimage in memory. The watchtower
tests killed the node only after a commitment or the ledger had the preimage. The gateway had no test
with a watchtower. The docs stated the gap ("the watchtower sees only preimages that voters or the ledger
have"), and nobody counted it as a loss.

## Options

| Option | Outcome |
|---|---|
| An operation in the channel's sequence | Not built. A revocation that races with a close blocks the sequence for good, and so does a split vote. That is when the preimage matters. It also changes the encoding of states. |
| An operation on the payment slot | Not built. One sequence for all channels, and its state would need evidence to drop a preimage. |
| The gateway runs a resolver | Not built. It helps neither library users nor a node that dies. |
| A record beside the sequence, like a close request | chosen |

A preimage proves itself, so it needs no vote and no signature. It is written to an update quorum, which
shares an honest voter with every close quorum and a device with every K devices. A voter keeps only
preimages of incoming HTLCs in its certified state, which bounds the record.

Preimages are read with a request of their own, and not in reports. The reader asks only about channels
with incoming HTLCs. A voter with an empty disk gets them from the next reader that notices the gap,
usually the watchtower's next poll, and not before it votes.

The reference node records a preimage only if no certified state has it after 500 ms. A normal forward
therefore costs one timer and no request.

## A program written for the old API

It cannot call `RecordPreimage`. It tries to sign the fulfillment, and is refused. The gateway records the
preimages of such a call. That is a change, which `FAILED_PRECONDITION` must not make, so the first call
returns `UNAVAILABLE` and its repetition the refusal.
