# A recovery ignored a released receipt

**Found by** a model-run test of the fix of [timed_out_receipt_is_released](timed_out_receipt_is_released.md), which caused it.

**How it showed.** One device crashed between a receipt and its release, and the node fulfilled a 10,000 sat part. After the receipt's timeout, that device and two others
recovered. They did not claim the 490,000 sat part.

**Cause.** After a timeout, `PreimageTally` requires K voters with the release. A recovery's K devices may include only one of them.

**Fix.** A recovery counts each voter that does not respond as having the release. A timeout then wins only if it would win whatever those voters hold.

**Rejected, by reasoning.**
- Ignoring timeouts in a recovery would use a minority's release even if every voter responds.
- The same assumption in the node would reveal a minority's release whenever two voters are down.

**Cost.** A recovery that reaches few voters uses a minority's release after its timeout. It can then reveal the preimage although another part has timed out.

[A later fix](preimage_revealed_for_unpaid_invoice.md) has replaced this design.

**Test.** `regressions/cases/node/recovery_ignores_released_receipt.py`.
