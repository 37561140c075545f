# The peer's error is ignored after a reorganized close

**Found by** a model-run test of the node.

**How it showed.** The peer sent `error` while a mutual close could confirm. The close confirmed, was reorganized out, and left the mempool. The node never force closed.

**Cause.** The task of the deferred `error` ended with the confirmation, and its flag prevented another.

**Fix.** The channel keeps the reason, and starts the task again when its close resumes.

**Test.** `node/error_ignored_after_reorganized_close` in `regressions/cases`.
