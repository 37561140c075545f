# A mutual close became a force close after a reorganization

**Found by** a model-run load test.

**Symptom.** The node answered `channel_reestablish` with `error` while its mutual close was in a recent block. A reorganization removed that block, and the peer's commitment confirmed.

**Cause.** Every closed channel gave that answer, at any depth.

**Fix.** After `shutdown`, a spend below `confirmation_depth` gets no answer. If a reorganization removes it, the node reconnects and resumes the negotiation, as before.

**Test.** The case `node/reestablish_fails_shallow_mutual_close`.
