# Open: a preimage leaves after another part's timeout, if a channel closed in time

**Found by** a model-run test of the fix for [an unconfirmed claim](unconfirmed_claim_loses_other_parts.md), whose cost it is.

**Symptom.** K voters had the record. The payer's close confirmed one block before a 490,000 sat part's expiry, and then its timeout, while no node or watchtower ran. The node returned and fulfilled the 10,000 sat part.

**Cause.** After a timely close, every reader assumes that a claim may have revealed the preimage. By reading, that includes a close without an output for the part.

**Why the ledger cannot decide it.** `node/unconfirmed_claim_loses_other_parts` leaves the same evidence: a complete record, a timely close and a confirmed timeout. There a claim was broadcast, and withholding loses the other part.
A replaced claim leaves nothing in a block, and signing a claim leaves no mark that a reader can query.

**Rejected,** by reading.
- Undoing that fix: its bug needs only an unconfirmed claim and a restart, while this one needs an outage of the node and all watchtowers until the expiry.
- Claiming only if the remaining parts are worth more than the expired ones: it passes both cases, but the payer chooses the amounts, and each bug remains for the other split.

**Not attempted.** A mark on a close quorum before each first claim would decide it. It needs a new request that watchtowers may send, and a new stored record.

**Test.** `node/early_close_reveals_unpaid_preimage`, an expected failure.
