# Three receipt tests failed once under load

**Found by** a CI run. The causes are by reading; none was reproduced.

| Test | Cause | Fix |
|---|---|---|
| `node/released_receipt_outlives_part` | The harness let one ledger poll pass every 1.5 s. One too many let the node disclose while the peers were connected. | It delays each poll once a device has the receipt, waits for the disconnections, and requires that no device has the preimage. |
| `unreleased_receipt_with_claimable_parts_fulfills_all_parts` | The node was killed before the voters had its last certificate, so the test stored a receipt for a revocable part. A node never does that. | The test first delivers that certificate to an update quorum. |
| `undisclosed_receipt_with_an_unclaimable_part_fails_all_parts` | [A reader used only the voters' heights.](disclosure_misjudged.md) | The reader's own height counts too. |

The harness also cannot see when the node has confirmed its epoch. If it cuts the links too early, it now restores them and tries again.
