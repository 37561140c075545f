# Every recovery used a minority's timed-out release

**Found by** a model-run test of the [fix](recovery_ignores_released_receipt.md) that caused it.

**Symptom.** Only one device had the preimage, the node and the watchtowers were lost, and a part of 490,000 sat timed out. A recovery with that device claimed the other 10,000 sat, which revealed the preimage.

**Cause.** A recovery counted every voter that it could not read as having the record.

**Fix.** The states and the ledger decide; see [the common rule](preimage_revealed_for_unpaid_invoice.md).

**Test.** The case `node/recovery_reveals_timed_out_receipt`.
