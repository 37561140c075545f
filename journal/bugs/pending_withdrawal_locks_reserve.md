# A pending withdrawal locked the whole reserve

A model-run test of the on-chain programs found this.

## How it showed

A withdrawal of 50,000 sat spent the reserve's only output, and the feerate rose from 1 to 20 sat/vB. The peer timed out a paid forward of 800,000 sat.

## Cause

Claims never replaced a withdrawal, nothing raised its fee, and no claim spent its change.

## Fix

A withdrawal or a payout of the reserve, and a withdrawal of the wallet, is now a holder without a deadline. It is replaced after the claims that can wait.

Core 29 refuses that replacement to a keyed anchor spend. So with keyed anchors, a claim can also spend the change of any holder of the reserve that does not rise, and pay for both.
A child alone would not do: BIP 431 forbids it to a zero-fee channel, and a withdrawal may have no change. Refusing such withdrawals would lock a reserve of one output.

## Cost

A replaced withdrawal needs a new approval. The operator learns of it only by repeating `wallet withdraw`.

## Still open

A holder whose fees, with its descendants', exceed the claim's cap cannot be replaced. If it does not rise either, a zero-fee claim gets no input from it.
A withdrawal's recipient [can no longer](withdrawal-recipient-pins-reserve.md) cause that.

## Tests

`regressions/cases/onchain/pending_withdrawal_locks_reserve.py`; `hostile_node::pending_withdrawal`. They replace `urgent_claim_does_not_replace_a_withdrawal_of_the_reserve`, which required the bug.
