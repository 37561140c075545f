# Six faults in the disclosure of receipts (open)

**Found by** a model-run test of [the encrypted receipts](preimage_revealed_for_unpaid_invoice.md).

[The patch](receipt_disclosure_faults.patch) has their descriptions, fixes and regression cases. It is not applied, because the simulation and mutation tests have not run on it.
