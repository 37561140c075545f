# A paid part kept a refusal from ending a later attempt

**Found by** a model-run test of the fix for [a late refusal](late_refusal_claims_refused_htlc.md), which introduced it.

**Symptom.** A paid part was still live at a gateway's restart, or at a repeated `RequestAllowance`. A later attempt with its hash was refused, but the gateway claimed that attempt's passed part, and closed its channel.

**Cause.** The paid part was among the accepted ones again, and a refusal ended none of those while one had its preimage.

**Fix.** The gateway notes the parts that pass while another has its preimage. A refusal ends those, unless one of them has its preimage too.

**Limit,** by reading. Such a part is still claimed if the paid one is fulfilled again, or the gateway restarts again, before the refusal. Its preimage is public by then, so this costs a close and no payment.

**Tests.** `gateway/paid_part_disables_later_refusal`, `gateway/repeated_paid_part_disables_later_refusal` and `gateway/restart_merges_paid_and_later_payment`.
