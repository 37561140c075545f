# A peer could fail a payment on a closed channel

**Found by** a model-run test's reading of the code.

**How it showed.** Before its first ledger look-up, a starting node accepted `update_fail_htlc` for a payment that the peer could claim on its confirmed commitment.
The hash could then be paid again.

**Cause.** Voters check the ledger only when a forward or an approved payment is released, and the node took a missing spend for an unspent output.

**Fix.** A channel with one of our payments in flight is reestablished only once a view that is not behind K voters shows its funding output unspent.

**Cost.** Such a channel stays unusable after a reconnection while the node's bitcoind is down or behind.

**Not covered.** A session that stays connected; see [its fix](claimed_payment_is_sent_again.md).

**Removed later,** because that fix covers a reconnection too.

**Test.** The regression case of this name, which now requires the reestablishment, and that the hash is paid once.
