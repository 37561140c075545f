# A watchtower paid for no close after its own outage

**Found by** a model-run test of [an earlier fix](restart_forgets_claimable_htlc.md).

**Symptom.** A watchtower that returned under two blocks before an HTLC's expiry gave its close no anchor spend, although the preimage had long been known.

**Cause.** It could not tell that preimage from one that a hostile node hands in too late, to waste fees.

**Fix.** Voters store the height of each preimage record, and the K-th lowest counts. A confirmed claim of the forward counts too. The node also records a preimage that only a
certified state has, once its HTLC has stayed for 10 s.

**Cost.** One request for each forward whose incoming HTLC outlasts its preimage by 10 s. No update waits for it.

**Tests.** `watchtower_counts_the_stake_of_a_payment_that_was_received_during_an_outage`, `watchtower_counts_the_stake_of_a_forward_that_was_claimed_on_the_ledger_during_an_outage`,
`preimage_of_a_fulfillment_that_the_peer_ignores_is_recorded`.
