# A deposit from the change of a peer's HTLC transaction appeared as our sweep

**Found by** a model-run test of the fix for [a peer's claim](peer_claim_is_reported_as_sweep.md).

**Symptom.** The history had a `sweep` with the peer's fee as ours. So had the peer's claim to our address from a revoked commitment without our balance. The amounts were right.

**Cause.** The scanner tracked every output of an HTLC transaction as the channel's. It took a commitment's owner only from a balance output, but the state has no point of a revoked commitment.

**Fix.** It tracks only the output at the index of an input that spends a commitment with both signatures. A commitment with the txid of ours is ours. One without a recognizable balance, at a number that we have signed for the peer, is the peer's.

**Insufficient attempt, by reading.** Testing only the witness at the output's index takes the input of a multisig wallet for an HTLC's.

**Tests.** `node/peer_change_is_reported_as_sweep` and `node/revoked_balance_is_reported_as_sweep`.

**Open, by reading.** The outputs of a close that format 4 has scanned have no stored owner, so a peer's spend of one to our address is still a `sweep` (`output_of_format_4_has_one_claiming_party`). The same holds for an old channel whose peer has copied our keys. Deriving the owner again needs spends that the follower may not have after a restart, which would turn our own sweeps into deposits. That was not tried.
