# An evicted funding with an expired push approval was not restored after a restart

**Found by** the simulation.

**Symptom.** The channel stayed in its opening, and `status` reported `failing_fundings`. No funds were lost.

**Cause.** Only the tracker's memory and the mempool had the signed funding, and the devices signed it only until the approval expired.

**Fix.** The voters check the expiry in the step that holds our commitment 0, and the devices no longer check it for the funding. A hostile node gains nothing: whenever it could certify that step, it could also get the
funding signed and withhold it. Only a commitment 0 of an earlier format lacks the check, and K consoles have approved that push too.

**Rejected.** The devices cannot trust `is_broadcast`, which a hostile node sets. The channel's annotation could keep the transaction, but reaches neither a standby nor the gateway's caller.
The funding's witnesses in `FundingTerms` need a new encoding, and a crash can precede their step.

**Tests.** `onchain/evicted_push_funding_stays_absent`, `channel_with_an_expired_push_approval_is_not_funded` and `channel_that_opened_before_its_push_approval_expired_is_funded_afterwards`.
