# Two identical incoming HTLCs were both claimed

**Found by** a model-run reading of [the fix for shared hashes](../shared-hashes.md).

**Symptom.** On the peer's commitment, an unaccepted HTLC with the hash and amount of an accepted one was claimed too, so the payer paid twice.

**Cause.** Their outputs are identical, and the resolver claimed all that could be the accepted one.

**Fix.** BOLT 3 orders identical outputs by expiry. The resolver claims one output for each accepted HTLC: its own, or one that times out no earlier.
A preimage record of format 3 names no HTLC, so it still accepts all with its hash.

**Test.** `watchtower_claims_only_the_accepted_one_of_two_identical_outputs`.
