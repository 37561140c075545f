# A drain on a fenced node's host fenced the active node

**Found by** a model-run test of rotations, by reading.

**Symptom.** Both nodes stayed idle until one was restarted.

**Cause.** The fenced process had closed its log, so the command opened it and claimed a new epoch.

**Fix.** That process first locks `fenced.lock`, and the command refuses such a directory. A first attempt took the lock at the pause request, which is too late.
A drain in a stopped standby's directory is still a takeover.

**Tests.** `drain_in_the_directory_of_a_replaced_node_does_not_fence_the_active_one`.
