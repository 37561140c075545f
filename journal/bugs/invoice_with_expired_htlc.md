# An invoice was settled with an expired HTLC

**Found by** a model-run test that checked the record of requests.

**How it showed.** The node's bitcoind answered, but got no blocks. The node fulfilled an HTLC that had expired 35 blocks earlier.

**Cause.** `accept_payment_part` measured the margin from its own height alone, and no device checks a fulfillment.

**Fix.** It refuses a tip older than three hours, and measures from the K-th highest height of the voters if that is higher.
The height alone was not enough: a view that lacks blocks can also lack a close, so a part waits until the view reaches that height.

**Cost.** A node whose bitcoind is behind K voters receives no payments.

**Tests.** The regression case `invoice_with_expired_htlc`, and `payment_part_needs_an_unspent_funding_output_at_the_height_of_k_voters`.
