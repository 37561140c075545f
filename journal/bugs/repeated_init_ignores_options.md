# A repeated `setup init` ignored other options

**Found by** a model-run reading of the fix that made it repeatable.

**Symptom.** `setup init` and `setup enroll` succeeded with another `--listen`, `--ledger-url` or `--ledger-cookie-file`, and kept the old value.

**Cause.** Only the identity file was compared.

**Fix.** They refuse an option that differs from `config.toml`. Replacing the value would undo an operator's edit.

**Tests.** `repeated_initialization_refuses_other_options`.
