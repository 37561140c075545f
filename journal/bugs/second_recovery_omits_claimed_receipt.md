# A recovery revealed a preimage for one part, and its successor abandoned the other

**Found by** a model-run test of the operator's tools.

**Symptom.** A first recovery claimed a 10,000 sat part with the record of one device, which then failed. The next set never claimed the 490,000 sat part.

**Cause.** The resolver took preimages only from spends of offered HTLCs.

**Fix.** It also reads our own claims of incoming HTLCs, in blocks and in the mempool, and gives the preimage to each HTLC with that hash that a receipt lists.
[Only a recovery does so](claim_takes_unaccepted_duplicate.md). These preimages settle no offered HTLC.

**Rejected.** Copying the record to all K devices: a set without a common device would still lack it.

**Cost.** One mempool query in each of a recovery's passes over a closed channel with an incoming HTLC whose preimage is unknown.

**Test.** The case `node/second_recovery_omits_claimed_receipt`, also with `--variant unconfirmed`.
