# The node's second read of a receipt reveals its preimage (open)

**Found by** a model-run test of fbfdb96a, which has caused it. Each form showed in 2 of 2 runs.

**Symptom.** A part of 490,000 sat has a confirmed timeout, and the node fulfills the other 10,000 sat when the payer reconnects. Either the only device with the use mark was paused during the first read,
or the cluster has no witnesses and one device is paused during the second.

**Cause.** `must_defer_failure` defers although no process can still claim the closed part.

**No fix was tried.** A lead: do not defer once each closed part has a confirmed timeout.

**Tests.** None of its own: both scripts wait for fixed times. `node/paused_device_reveals_unused_preimage` is expected to fail, and shows the same loss on the first read.
