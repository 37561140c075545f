# `rotation join` made a superseded node fence the active one

**Found by** a model-run test of the operator's tools.

**Symptom.** A node that was paused through a failover and a rotation claimed a new epoch when `rotation join` installed the manifest.

**Cause.** The process stayed idle only if voters had told it that it was fenced. With their new keys they could not.

**Fix.** Every rotation drains the latest epoch. So a run that has recovered, and finds the next roster installed before its own drain, counts as fenced. The gateway never reloads.

**Wrong guess.** The absence of a drain request is no evidence: a killed and repeated `drain` also ends a run without one, and that node must resume.

**Test.** The case `rotation/join_reactivates_superseded_node`.
