# A running recovery revealed a preimage after another part had timed out

**Found by** a model-run reading of the recovery.

**Symptom.** `recover wait` began in time with a minority's preimage. The 490,000 sat part timed out, and it then claimed the 10,000 sat part, which gave the payer its proof.

**Cause.** The deadline was checked only before the resolver got the preimage.

**Fix.** The recovery removes an undisclosed preimage again once a part cannot be claimed: 2 blocks before its expiry, or 1 on a closed channel.
If [a claim has it](second_recovery_omits_claimed_receipt.md), the resolver finds it there.

**Test.** The case `node/recovery_keeps_expired_receipt`.
