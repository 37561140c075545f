# `sweep --drain-early` paid out the fee inputs of its own closes

**Found by** a model-run test of the recovery's payouts.

**Symptom.** With a slow `estimatesmartfee`, a first run with the option closed no channel, and an HTLC stayed unclaimed.

**Cause.** The payout began in the first iteration, concurrently with the closes. It also took the fee reserve before an HTLC had expired.

**Fix.** The early payout waits for the planned closes, until `confirmation_depth` blocks have confirmed none, so that a stuck channel cannot prevent it.
The fee reserve stays while a planned channel with HTLCs has unclaimed outputs.

**Cost.** The early payout begins at least one block later if a planned channel is open. With HTLCs, that of the reserve waits for their expiry and the contest delay.
As documented, the option still takes the wallet from claims that the reserve cannot pay, and both accounts from a close without HTLCs after that timeout.

**Tests.** `operator/early_payout_takes_fee_inputs`. `operator/deposits_postpone_small_payout` again uses the option in its first run.
