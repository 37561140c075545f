# Every recovery uses a minority's timed-out release (open)

**Found by** a model-run test of the [fix](recovery_ignores_released_receipt.md) that caused it.

**Symptom.** Only one device has a release, the node and the watchtowers are lost, and a part of 490,000 sat times out. A recovery with that device claims the other 10,000 sat, which reveals the preimage.

**Cause.** Only the K frozen devices accept the recovery's key, so `add_assumed_releases` always counts all other voters, even if they are up.

**Fix.** Not attempted. The recovery could read the other voters with another key, as `--source` does. The earlier fix stays: without it, a recovery forfeits a payment whose preimage the payer already has.

**Test.** The case `node/recovery_reveals_timed_out_receipt`, expected to fail.
