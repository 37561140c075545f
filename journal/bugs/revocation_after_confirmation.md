# One breach of 2,000 went unpunished

**Found by** a bulk run.

**Symptom.** The node took a revoked commitment for an unrevoked one.

**Cause.** A `revoke_and_ack` that arrives after its commitment has confirmed is never certified. The original run's records are gone, but this order reproduces its symptom:
without the call of `add_remote_secret` the wallet gets 399,885 sat, and 999,770 with it or with the secret before the block.

**Fix.** The earlier fix stands: the node gives each secret to the resolver at once.

**Tests.** The regression case of this name.
