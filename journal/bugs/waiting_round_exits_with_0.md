# A command that still lacked files exited with 0

**Found by** a model-run test of the operator's tools.

**Symptom.** Without `--wait`, `setup keygen` and `rotation keygen`, `switch`, `join` and `abort` exited with 0 ("done") after listing missing files.

**Cause.** Waiting was not an error.

**Fix.** They exit with 3, as does a pause that times out.

**Tests.** `run_round` checks each round in the tests of set-up and rotation.
