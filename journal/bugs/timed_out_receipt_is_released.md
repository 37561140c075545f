# A timed-out receipt was released

**Found by** a model-run test of the receipts.

**How it showed.** A release reached one voter, which was then unreachable until a 490,000 sat part had timed out. The node then fulfilled the 10,000 sat part.

**Cause.** Only voters with the receipt and without the preimage reported its timeout, so a close quorum could have fewer than K of them.
The node also lifted the timeout before it repeated a minority's release.

**Fix.** Every voter with the receipt reports its timeout height, which the reader also compares with its own height. A disputed preimage is read from all
voters, and after the timeout it needs K records from voters that have the receipt.
Each voter gets the receipt before the release. The node lifts the timeout only after it has repeated the release and read it back.

**Rejected.**
- The first attempt counted any K records, and the case still failed: voters without the receipt accept a delayed release.
- Counting a holder's timeout as a cancellation would hide every complete release.
- Ignoring a minority's record after one report of a timeout would let one liar hide a forward's preimage.

**Cost.** One more round without a sync for each received payment. A disputed read waits up to 1 s for disconnected voters, and up to the request timeout for connected ones.

[A later fix](preimage_revealed_for_unpaid_invoice.md) has replaced this design.

**Tests.** The regression case, and `preimage_of_a_timed_out_receipt_needs_k_timely_records`.
