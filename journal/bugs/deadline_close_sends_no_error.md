# A close at a deadline left the peer without a reply

**Found by** a model-run load test.

**Symptom.** The peer's `commitment_signed` got no reply, so it disconnected after 60 s with all its channels.

**Cause.** Only `fail_channel` and the operator's close sent `error`. A close that the resolver or a watchtower began did not.

**Fix.** Such a channel sends `error` if the peer awaits a reply when it starts to close, or signs a commitment later. An unconditional `error` was rejected: the peer would broadcast its commitment against ours at a deadline.

**Test.** The case `node/deadline_close_sends_no_error`. It covers the later commitment, not the one that is already queued.
