# A killed command left a copy of the keys

A model-run test of rotations found it. `setup passphrase` was killed between its write and its rename. After a rotation had printed "its old keys are erased",
`.tmpXXXXXX` still had them.

**Cause.** Each write had a random, hidden temporary name, which nothing removed.

**Fix.** The temporary file of a key file or backup is `NAME.partial-XXXXXX`. Each write of that name, and each end of a rotation, erases such files and
the hidden ones of earlier releases, if they have that kind's header. A file is unlinked before it is overwritten.

A fixed temporary name was rejected by reasoning: two concurrent commands could rename a truncated or zeroed file over the keys.

**Cost.** One directory listing for each write of a secret.

**Tests.** `regressions/cases/rotation/old_keys_survive_rotation.py`, which now also plants a hidden copy; `repeated_write_erases_only_the_temporary_copies_of_its_secret_file`.
