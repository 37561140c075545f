# An added watchtower could not read a released receipt

**Found by** a model-run reading of the receipts.

**Symptom.** With all peers offline, the operator replaced a watchtower, and the node was lost afterwards. No part was claimed, and the payment returned to its payer.

**Cause.** The node encrypted the preimage once, for the watchtowers of that moment.

**Fix.** It stores the receipt again after each amendment.

**Test.** `node/added_watchtower_cannot_read_receipt`.
