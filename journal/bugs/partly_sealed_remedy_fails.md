# With some voters sealed, the documented action failed

A model-run test of rotations found it. One `switch` died after publishing its seal, and the other voters signed. The restarted node claimed a new epoch, which only the unsealed
voter accepted. No `node.drain` then satisfied all voters, and `drain` called the sealed ones "not ready".

**Cause.** The unsealed voter required a drain of its latest epoch, which sealed voters refuse.

**Fix.** Once any voter has signed, a voter that has published its seal continues that attempt if only its epoch has changed. A step that the later node has merely
logged is abandoned, as a standby's is. If other records have changed, the error says to abort. `drain` names a sealed voter, and both remedies.

The report proposed that `drain` fail at once. It waits for its timeout instead, because repeated switches can complete meanwhile, and it then installs the manifest.

**Cost.** None.

**Tests.** `regressions/cases/rotation/partly_sealed_remedy_fails.py`; `drain_names_a_sealed_voter`.
