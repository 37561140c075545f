# The peer's timeout counted as our claim

**Found by** a model-run reading of the code.

**Symptom.** A resolver that started at an HTLC's expiry left the sender's timeout in the mempool, although it had the preimage.

**Cause.** Any spend that paid the estimate was sufficient, whoever had sent it.

**Fix.** A claim with a preimage replaces a spend that lacks it, within its cap.

**Tests.** `preimage_claim_replaces_the_peers_timeout_before_the_next_block`.
`forward_is_claimed_despite_a_pin_by_the_senders_timeout` is expected to fail: a pin can pay more than any cap, and only a replacement evicts it.
