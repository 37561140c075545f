# An evicted funding with an expired push approval is not restored after a restart

**Found by** the simulation. **Open.**

**Symptom.** The channel stays in its opening, and `status` reports `failing_fundings`. `channel close --force` frees the inputs. No funds are lost.

**Cause.** Only the tracker's memory and the mempool have the signed funding, and the devices sign it only until the approval expires.

**Options.** The devices cannot trust `is_broadcast`, which a hostile node sets. The channel's annotation could keep the transaction, but reaches neither a standby nor the gateway's caller.
The funding's witnesses in `FundingTerms` would reach all of them, and need a new format.

**Test.** `onchain/evicted_push_funding_stays_absent` is expected to fail.
