# A receipt's parts split although its record was complete

**The invariant.** No preimage leaves once any part has failed, and no part fails once a preimage may have left.
A part that expires before a claim could confirm counts as failed for the first half.

**Found by** a model-run test of the receipts, after three rounds of fixes that each covered one path.

**Symptom.** The node failed a 490,000 sat part, and then fulfilled or claimed the 10,000 sat part.

**Causes.**
- A record on K voters skipped every check of the parts. Paused voters returned with one after the node had failed an expiring part.
- A rebuilt voter adopted a minority's record with its height, and so completed it.
- An accepted receipt, from a node with a new key or a gateway, replaced a released one and lifted its deadlines.

**Fix.** `ReceiptEvidence::compute_verdict` judges every released receipt. A failed or expiring part outranks a complete record, and only a public preimage outranks that.
An adopted record counts like a silent voter, so a rebuild neither completes nor refutes a record. A voter keeps a later stage over an accepted one.

| Place | Action | How it gets the verdict |
|---|---|---|
| node: `settle_invoice` | fulfills or fails all parts | `decide_receipt`, from `read_disclosure`, or from a mark or fulfilled part, which are public |
| node: `list_expiring_parts` | fails a part one block before its expiry | only while it is `Undetermined`, its channel is open, [no reader can judge all parts live](watchtower_claims_after_failed_part.md) and [every history is known](unseen_claim_fails_paid_invoice.md) |
| node: `advance_receipt` | discloses | only after `read_disclosure`, while every part is live and the timeout is ahead |
| node: `settle_undecryptable_receipt` | fails all parts | only if no voter of a read has the preimage; otherwise through `settle_invoice` |
| node: `add_part`, `expire_part` | fail a part | none: the part is in no receipt, and a starting node reads the receipts first |
| node, gateway, watchtower: `load_preimages`, `load_due_preimages` | claim | `apply_receipts` |
| recovery: `sweep` | claims | `apply_receipts`; `may_claim_receipt` then judges the withheld ones, because K devices cannot show a complete record |
| gateway: its caller's updates | fulfill or fail | none: the caller has the preimage and [decides](gateway_failover_revives_refused_payment.md) |

**Failed attempt.** With only the verdict, `node/undetermined_receipt_outlasts_expiry` still split. The failed part finished during a read, the voters dropped
its receipt, and its bare record counted as a disclosure. `read_disclosure` now ignores the records of failed and finished parts.

**Regressions.** [An unseen claim](unseen_claim_fails_paid_invoice.md) and [an unconfirmed claim](unconfirmed_claim_loses_other_parts.md) counted as no claim.
The fix of the latter needed [a use mark](early_close_reveals_unpaid_preimage.md), which every process but a recovery stores before it acts on `Disclosed`.

**Rejected.** Failing all parts as soon as one expires: if the record may be complete, a watchtower's claim of that part may be about to confirm.

**Cost.** One more read of the receipts while a released one has a record; none on an update's path. If a part times out on the ledger and the record may be
complete, the other parts wait until one block before their own expiry.

**Limit.** A process that has got `Disclosed` keeps the preimage, because it may have left. An outage from then until a part's expiry loses that part, as it would any claim (P6).

**Tests.** `node/wiped_voter_completes_failed_receipt` (and `_on_ledger`), `node/undetermined_receipt_splits`, `node/complete_record_outlives_part`, and in the client
`complete_record_is_withheld_*`, `rebuilt_voter_leaves_a_timed_out_record_undetermined`, `record_of_a_part_that_fails_during_the_read_is_no_disclosure` and `accepted_receipt_does_not_replace_a_released_one`.
