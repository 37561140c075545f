# K pruning devices could not punish an old breach

**Found by** a model-run reading of the storage code.

**Symptom.** With `recent_history_count` on K devices, all K dropped their old secrets. As the only survivors, they would lose a breached channel (P7).

**Cause.** Pruning needed the statements of any K voters, witnesses included, and those never expired.

**Fix.** It needs N-K+1 other devices, and their statements name the challenge of the pruning process. Of any K devices that are set to prune, the last to start gets too few.

**Cost.** With the setting on K devices, none prunes. Pages that an earlier release has dropped return only when the setting is removed.

**Rejected.** Counting devices without the challenge: a hostile node could replay statements from before a device got the setting.

**Test.** `one_of_any_k_devices_keeps_the_whole_history`.
