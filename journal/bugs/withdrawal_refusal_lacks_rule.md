# The gateway's wallet calls did not name the refusing rule

**Found by** a model-run reading of the gateway.

**Symptom.** The trailer `lnquorum-rule` was missing when the devices' policy refused `Withdraw` or another spend.

**Cause.** `OnChainError::Refused` kept only the text. The first guess, the change of `Withdraw` to UNAVAILABLE, was wrong: the earlier status lacked the trailer too.

**Fix.** `OnChainError::RuleViolation` keeps the rule, and the gateway's conversions set the trailer.

**Test.** The case `gateway/withdrawal_refusal_lacks_rule`.
