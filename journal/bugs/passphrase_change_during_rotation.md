# A new passphrase missed the next keys

A model-run test of rotations found it. After `setup passphrase` between key generation and the switch, `switch` and `abort` refused the new passphrase.

**Cause.** `rotation/keys.bin` kept the old one.

**Fix.** The change is refused during a rotation. Rewriting both files was rejected by reasoning: a kill between the writes gives the same state.

**Cost.** The operator changes the passphrase before or after the rotation.

**Test.** `regressions/cases/rotation/passphrase_change_during_rotation.py`.
