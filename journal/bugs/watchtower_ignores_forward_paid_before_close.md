# A watchtower paid for no close after a paid forward's outgoing channel had closed

**Found by** a model-run reading of the watchtower.

**Symptom.** The peer fulfilled a forward, the node was lost before it recorded the preimage, and the outgoing channel closed. A watchtower that returned one block before the incoming expiry spent no anchor, so the HTLC was not claimed.

**Cause.** Steps go on after a close, so it distrusted every fulfillment in a closed channel.

**Fix.** A fulfillment counts if the confirmed commitment is unrevoked and lacks the HTLC, or after a mutual close.

**Tests.** `watchtower_counts_the_stake_of_a_forward_that_was_paid_before_its_channel_closed`, and `watchtower_pays_no_anchor_fee_for_a_late_fulfillment_in_a_closed_channel` for the converse.
