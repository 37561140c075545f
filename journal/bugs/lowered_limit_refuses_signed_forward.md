# A past amendment blocked the retransmission of a signed forward

**Found by** a model-run test of the fix for older settings versions, which caused it.

**Symptom.** `max_dust_exposure_sat` was once lowered. After a forward was signed, the incoming peer added 50 trimmed HTLCs and a large one. The devices then refused to sign the same outgoing commitment again.
So they did after any tightened limit, and after a fee rise that made the forward not worth claiming.

**Cause.** A retransmission repeated the checks of limits, although the peer may have the first signature.

**Fix.** A device that has its own or K devices' statements on the commitment skips `settings_version` and `dust_exposure`. The node can read those statements in any case.

**Rejected.** Skipping every sign check. An expired HTLC, a spent funding or a suspension is a reason not to send the offer to a peer that lacks it, and the node then replaces the commitment.

**Tests.** The case `policy/lowered_limit_refuses_signed_forward`, and `signed_commitment_is_signed_again_after_a_fee_rise_and_a_tightened_limit`.
