# A `channel_reestablish` during a shallow mutual close was never answered

**Found by** a model-run test of recent fixes.

**Symptom.** The connection had no answer even once the close was at depth.

**Cause.** The fix of `reestablish_fails_shallow_mutual_close` discarded the message.

**Fix.** The node keeps the connection, and sends `error` at `confirmation_depth`.

**Test.** The case `node/reestablish_is_never_answered`.
