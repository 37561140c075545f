# A forward failed as an unknown invoice after a lost disk

**Found by** a model-run test of the node.

**Symptom.** The code was `incorrect_or_unknown_payment_details`, which is permanent.

**Cause.** An HTLC without a route and without a logged instruction counts as addressed to the node.

**Fix.** For an HTLC that an earlier process received, `temporary_node_failure` replaces that code. A payer with a wrong hash needs one more attempt. Trusting a current note was rejected, because a note can be current and lack the entries of a lost one.

**Test.** The case `node/lost_log_fails_forward_permanently`.
