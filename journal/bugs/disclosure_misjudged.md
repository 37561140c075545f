# Coordinators misjudged whether a preimage was, or could be, disclosed

**Found by** a model-run test of [the encrypted receipts](preimage_revealed_for_unpaid_invoice.md), which introduced the first four faults, and by a CI run under load.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restarted watchtower left a part unclaimed after it had claimed another. | Its client has no ledger view, so it never saw the claim. | A read takes the resolver's view. | `node/watchtower_forgets_own_disclosure` |
| A restarted node failed a part after it had fulfilled another. | A finished part leaves no evidence, and silent voters counted as having no record. | Before a fulfillment the node stores the stage `Disclosed`, of which one report suffices. It fails no part while silent voters could complete K records. | `node/node_fails_part_after_fulfilling_other`, `disclosure_is_undetermined_while_silent_voters_could_complete_it` |
| A new watchtower used a minority's record after a part had expired. | It ignored a receipt that it could not decrypt. | K reports authenticate a header. | `node/undecryptable_receipt_is_ignored` |
| With only a close quorum, the node did not close for a released receipt. | The resolver got the preimage only after an update quorum had. | It gets it after a close quorum has. | `node/node_discloses_but_never_closes` |
| The node disclosed during an outage, and a part then expired. | It had no evidence of a quorum. | It confirms its epoch first. | `node/disclosure_without_quorum` |
| A channel was closed for a timed-out receipt, once in CI. | By reading: a reader used only the voters' heights, which lagged. | Its own height counts too. | `reader_does_not_disclose_a_timed_out_receipt_to_voters_with_lagging_views` |
| A restarted node released an accepted receipt within 19 blocks of an expiry. | It did not check the parts again. | It does, and otherwise fails them at the failure height. | `unreleased_receipt_within_19_blocks_of_an_expiry_fails_all_parts` |

**Rejected, by reasoning.** A note of the disclosure on the node's disk helps neither a watchtower nor a node that has lost its disk.

**Cost.** A received payment has four synced rounds instead of three, and one confirmation of the epoch. Forwards are unaffected.
If a minority has the preimage and other voters stay down, each part [waits until its expiry](undetermined_receipt_outlasts_expiry.md).
