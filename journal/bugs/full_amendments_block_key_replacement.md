# With 4 MiB of amendments, no stolen key could be replaced

**Found by** a model-run test of the input limits.

**Symptom.** With 31 operator keys and 64 addresses, the voters refused amendment 857. Consoles had approved it, and so refused any other for a day. No later amendment could fit.

**Cause.** Only voters checked the size, and any amendment could take the last bytes.

**Fix.** `propose` and each console check the size. The last MiB is reserved for amendments that revoke a key or resume: over 100 of the largest size. Voters keep their limit, so approvals of earlier releases stay valid.

**Regression.** The first version also refused `suspend`, a new watchtower and tighter limits from 3 MiB, as a model-run test of the fix found. The last MiB now takes those too: limits and addresses only during a suspension.

**Not done.** The list stays finite, also across rotations. Dropping old amendments needs a signed checkpoint, because a lagging voter verifies the list from version 1 and stored steps name their versions.

**Tests.** `consoles_keep_the_last_mebibyte_of_amendments_for_the_replacement_of_keys`.
