# A preimage left although its invoice was not paid in full

**Found by** model-run tests of three successive fixes of [the receipts](partial_invoice_after_partition.md). Four variants were left:

| Symptom | Test |
|---|---|
| With all peers offline, an outage outlasted one part, and the node then fulfilled the other. | `node/released_receipt_outlives_part` |
| A voter could read the preimage of a payment that then failed. | `no_voter_learns_an_undisclosed_preimage`, `node/voter_leaks_unpaid_preimage` |
| A watchtower used a minority's release that the node then cancelled. | `reader_completes_a_disclosure_that_reached_one_voter_for_one_part`, `watchtower_cannot_read_a_receipt_that_is_only_accepted` |
| A recovery used a minority's release after a part had expired. | `node/recovery_reveals_timed_out_receipt` |

**Cause.** Voters got the plain preimage while the payment could still be cancelled, and long before anybody needed it.

**Fix.** One rule: the plain preimage leaves only after the decision to settle is final, only when it is needed, and only while every part can be claimed.
Receipts are encrypted, which also authenticates them, and cancellations no longer exist. [The protocol](../../docs/protocol.md#receipts) has the stages.

The gateway had no receipts, so a node that was lost after its first `RecordPreimage` or fulfillment lost the other parts. It now takes the HTLCs with one hash that passed
`RequestAllowance` as one payment (`record_preimage_for_all_parts` and `record_fulfillment_for_all_parts` in `interop/`). It [restores that set](gateway_restart_forgets_parts.md) at its start.

**What cannot be fixed.** Some message is the first with the plain preimage. If every coordinator stops right after it until a part expires, that part is lost. The choice is only what to do with the rest:

- With K timely records, the payer may have the preimage, so the rest is claimed.
- With fewer, no peer has got it from us, so the rest fails. Claiming would not help against a lying holder, which can hide its record.
- K devices cannot tell a complete record from a minority's. A recovery decides by the states and the ledger, which do not show a claim that was broadcast and lost its race.

**Rejected, by reasoning.**
- Shamir shares at the voters need one more stage, and a wiped voter cannot regain its share.
- Withholding a recorded preimage once a sibling has expired lets a payer who saw it in the mempool take the whole invoice.
- A cancellation always races with a watchtower that reads a minority's release.

**Wrong guesses.** The first version judged by the client's ledger view, which a watchtower's client lacks; readers now use the height of K reporters.
It also trusted a write that began in time. `timed_out_receipt_is_released` showed one that ended after the expiry, so the height is checked again afterwards.

**Cost.** A received payment has three synced rounds instead of two, and one X25519 operation for each ciphertext. Forwards are unaffected.
A receipt that is interrupted after its acceptance settles even within 19 blocks of the expiry, or on a closing channel. One that times out holds its parts for 4 more blocks.
A recovery returns an undisclosed payment to its payer. [Later fixes](disclosure_misjudged.md) added a round and restored the 19 blocks.
