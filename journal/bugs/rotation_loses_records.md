# A rotation could lose peer secrets, preimages, receipts and fee locks

**Found by** a model-run review of rotation.

**Symptom.** After a hostile node's drain, the next roster could lack the data for a penalty or a claim (P5, P6). A voter without any history sealed.

**Cause.** Only the drain checked the history and copied preimages. A replacement heard four voters, of which none need be an honest holder of a record.

**Fix.** A voter with a gap in its history does not seal. Each continuing voter publishes its receipts, fee locks and encrypted preimages with its seal, and a replacement
stores them all before it signs. So every index that held a record holds it in the next roster.
Requiring equal records in all seals was rejected: a preimage that is recorded while the voters pause would fail the rotation.

**Limit,** by reading: a record that a watchtower writes while sealed voters run between two commands reaches a replacement only through reports.

**Tests.** `voter_without_the_peer_secrets_seals_only_after_it_has_copied_them`, `replacement_has_the_preimages_and_fee_locks_of_every_continuing_voter`. No test has a receipt.
