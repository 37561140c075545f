# The recipient of a withdrawal pinned the reserve

**Found by** a model-run test of the on-chain programs. The recipient gave an unconfirmed withdrawal a child of 99 kvB. No claim could replace both, and a paid forward was lost.

## Cause

One transaction had a third party's output and the reserve's change.

## Fix

Devices no longer sign such a transaction. For the same approval they sign a transfer to the wallet's output 0, which nothing spends before it confirms, and a payout from exactly that output.
A withdrawal of whole outputs stays direct, because its pin withholds nothing that its confirmation would return. So does one to our own accounts.

Version 3 was rejected by reasoning: a child of 1,000 vB still exceeds an anchor spend's cap from about 140 sat/vB.

## Cost

One more transaction, and a repetition of `wallet withdraw` after a block. If a funding or a fee takes the wallet's output first, the withdrawal ends with a conflict and pays nothing.
A direct withdrawal that an earlier release signed can still be pinned. One of our own claims can [keep an input](capped_claim_keeps_input.md) too.

## Tests

`hostile_node::pending_withdrawal` and `commands::withdrawal`.
