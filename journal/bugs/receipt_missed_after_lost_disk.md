# One lost disk hid a receipt

**Found by** a model-run test of the receipts.

**How it showed.** After a voter was wiped, a standby failed a 490,000 sat part. After a restart it fulfilled the 10,000 sat part.

**Cause.** A receipt needed K reports, and two update quorums share exactly K voters.

**Fix.** One report suffices. The node merges all receipts and recorded preimages with one preimage, and its own record, into one decision.
It settles only live HTLCs with that hash, so a forged source harms no other payment. Waiting for the silent voters was rejected: it blocks every incoming payment while two are down.

Two leads of the same test were fixed by reading, without tests of their own:
- A standby that has the open invoice now stores the voters' receipt, so the invoice cannot be paid twice.
- A channel in `Shutdown` takes its ownership step for an unroutable part, whose receipt would have been cancelled after 60 s.

**Cost.** One lying voter can have an unreleased payment cancelled at a start, unless K voters report its receipt.

**Tests.** The regression case, and `receipt_is_found_although_two_voters_missed_it_and_two_omit_it`.
