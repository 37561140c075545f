# A recovery reveals a marked preimage that never left

**Found by** a model-run test of the fix for [an unconfirmed claim before a recovery](recovery_ignores_unconfirmed_claim.md), which introduced it.

**Symptom.** The node crashed before any claim. A watchtower polled once and was lost. The payer closed the 490,000 sat part's channel in time and confirmed its timeout. A recovery then claimed the 10,000 sat part.

**Cause.** Any process that may use a preimage writes the mark, so the mark proves no claim. The recovery takes a mark and a timely close for a claim that never confirmed.

**Why the behaviour stays.** By reading, the devices and the blocks show the same in both cases: a mark, a timely close and a confirmed timeout. Either choice can lose nearly the whole invoice, and the payer chooses the parts' amounts.
- Claiming costs something only if the node and all watchtowers are down from before the close until the expiry. That part has then timed out whatever the recovery does, and the claim gains the other parts. The harm is that the payer gets its proof of payment for less than the amount.
- Withholding loses the other parts although the payer has the preimage. That needs only one claim that is evicted or replaced, which the payer can influence, and it also applies to a running recovery that restarts.
- A node or a watchtower claims in the same state, so a recovery that withholds would disagree with them.

**Rejected.** A revert: it would reopen `node/recovery_ignores_unconfirmed_claim`, and the cases of [a restarted or second recovery](recovery_forgets_evicted_claim.md), which read the mark. A fix needs a second mark, written between a claim's signature and its broadcast. That was not tried.

**Test.** `node/recovery_reveals_marked_preimage` was expected to fail until [one certified decision](../receipts.md) replaced these rules.
