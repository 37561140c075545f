# HTLC transactions were never announced again

**Found by** a model-run test of the connectors.

**Symptom.** An HTLC-success transaction that miners had missed was not submitted again in 30 blocks.

**Cause.** A transaction counted as ours only if all outputs paid the wallet or the reserve, and an HTLC transaction has a delayed output. A funding was announced again, but not its child.

**Fix.** Any output or input of either account suffices. A peer can so have its own claim announced by paying us, which it could do itself. A funding's child is submitted after it.

**Tests.** The regression case of this name, and `funding_child_is_never_announced_again`.
