# A payment that the peer had claimed on the ledger counted as failed

**Found by** a model-run test's reading of the code. [An earlier fix](payment_failed_on_closed_channel.md) covered only a reconnection.

**Symptom.** While the node's bitcoind missed a close, the peer claimed a payment there and failed it on its open connection. `pay` then paid the hash again.

**Cause.** The node stored a failure without asking the voters, and ignored their refusal to unroute an approved part.

**Fix.** A part has failed only once `ReleasePaymentRecord` is certified, for which each voter checks its own ledger. An approval that overrides an unknown outcome needs that step too.

By reading, a restarted node also failed a part that only a pending step offers once the close was at depth, although its output could be unspent. That part now waits for the resolver.
This variant was not reproduced: a restarted node certified `CancelTicket` first, which only a split vote prevents. `resumed_payment_fails_only_once_its_closed_channel_is_resolved` tests the decision.

**Cost.** A failure needs an update quorum with current ledger views. A crash directly after that step leaves the outcome unknown, so the retry needs an approval.

**Tests.** The cases `node/claimed_payment_is_sent_again` and `node/claimed_approved_payment_is_sent_again`.
