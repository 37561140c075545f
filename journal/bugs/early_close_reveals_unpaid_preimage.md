# A preimage left after another part's timeout, if a channel had closed in time

**Found by** a model-run test of the fix for [an unconfirmed claim](unconfirmed_claim_loses_other_parts.md), whose cost it was.

**Symptom.** K voters had the record. The payer's close confirmed one block before a 490,000 sat part's expiry, and then its timeout, while no node or watchtower ran. The node returned and fulfilled the 10,000 sat part.

**Cause.** After a timely close, every reader assumed that a claim may have revealed the preimage. A replaced claim leaves nothing in a block, so the ledger cannot decide it.

**Fix.** A process stores a use mark on a close quorum before it gives a receipt's preimage to its resolver or a peer. From the first expiry on, an unmarked receipt is withheld, and its parts fail.
The mark is a bit of the record's height, so that rebuilds and rotations carry it. It also fixes [lost disks](lost_disks_hide_unconfirmed_claim.md).

**Why it is sound.**
- The mark follows a read or a write of a close quorum, and needs the same quorum. Once a process has the preimage, any K devices sign its claims, as before.
- One report of a mark suffices. A voter that forges one has the preimage, and could reveal it itself.
- "No mark" needs reports that include K voters of every close quorum: five at 3-of-5, with or without witnesses. So K-1 lying or wiped voters cannot hide one. With fewer reports, the close decides, as before.
- A voter refuses a first mark from the expiry on, and parts fail only if that many voters report that height. So no first mark is completed later.

**Rejected.**
- A mark by the devices that sign a claim: a process can keep the preimage long before it signs, so "no mark" would not be final. K-1 liars and one silent signer would also hide it.
- A mark in place of the close: every poll of a watchtower would lift the expiries.

**Cost.** One more synced round of a close quorum for each received payment, before its fulfillment. A read of an expired, unmarked record waits for all voters until a timeout. Nothing on a forward's path.

**Limits,** by reading. A process that dies between its mark and its claim is the outage after a disclosure in docs/security.md. If it dies while it writes the mark, readers that reach different voters can disagree after the expiry.

**Open.** A recovery has only K devices, so it can neither write a mark that another recovery finds, nor rely on its absence. It still judges by the close, if its ledger view has that when it reads the preimages:
the client's `recovery_withholds_an_unused_preimage_after_an_expiry_despite_a_timely_close` is expected to fail. In one run of a first `recover sweep`, the preimage did not leave.

**Tests.** `node/early_close_reveals_unpaid_preimage`, and the client's `unused_preimage_is_withheld_after_an_expiry_despite_a_timely_close` and `use_mark_*`.
