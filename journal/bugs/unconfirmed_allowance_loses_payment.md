# A payment with an unconfirmed allowance is lost

**Found by** a model-run test of [the reserve's redesign](fee-reserve-theft.md), which caused it.

**How it showed.** Too few voters had a ledger view, the table was nearly full and the wallet empty. A payer disconnected with the preimage, no watchtower paid for the close, and the payer timed the HTLC out.

**Cause.** `accept_payment_part` passed once the grant was queued. An unconfirmed allowance has no share, but counts against the unshared reserve.

**Fix.** It returns `Missing::Ledger` until the allowance has shares. The node and the gateway's `RequestAllowance` wait for that.

**Cost.** A received payment waits for the table's confirmation, and fails without an update quorum of ledger views.

**Test.** `regressions/cases/node/unconfirmed_allowance_loses_payment.py`.
