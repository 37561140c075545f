# The advice after a conflict took an amount from the reserve twice

**Found by** a model-run test of the fee reserve. It is a regression of the [transfer](withdrawal-recipient-pins-reserve.md).

**Symptom.** Another withdrawal spent the transfer's output. `wallet withdraw` said "has paid 0 sat; propose the rest again", and doing so nearly emptied the reserve. The console had shown no transfer.

**Cause.** The conflict's report omitted confirmed transfers.

**Fix.** It names the amount that is now in the wallet, and says to propose that without `--fee-reserve`. The console shows the account, the transfer and both transactions.
A reservation of the output was rejected by reasoning: an urgent claim must be able to take it, so the conflict would remain. A payout from other inputs could pay twice.

**Tests.** The case `operator/spent_transfer_drains_reserve_twice`, and `console_shows_the_transfer_of_a_withdrawal_from_the_reserve`.
