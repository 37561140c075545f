# A gateway one block behind recorded invalid offers

**Found by** a model-run test of recent fixes.

**Symptom.** The caller had to replace the commitment, instead of getting a refusal without a change.

**Cause.** The fix of `lagging_ledger_refuses_evidence` made every wait for the ledger fail below the voters' height, and the check of offers then left the decision to the devices.

**Fix.** That part is undone for offers: a view at its own bitcoind's tip may refuse one. Evidence and the wallet still need the voters' height. A lagging gateway can thus refuse a valid offer, which changes nothing.

**Test.** The case `gateway/lagging_gateway_records_refused_offer`.
