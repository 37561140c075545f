# One lagging device signed a forward whose incoming HTLC had timed out

**Found by** a model-run reading of the docs, which admitted it.

**Symptom.** 45 blocks arrived while one device's tip was under three hours old. With two liars, a hostile node had it sign a forward of 4,000,000 sat after the incoming HTLC's timeout had confirmed.

**Cause.** Only the signers compared the expiry with the height, because that check turns false with time.

**Fix.** Voters also refuse to offer a forward more than 4 blocks after its expiry. A watchtower closes the outgoing channel for that route by then, so a split vote closes no further channel.
A voter without a ledger view skips the check, or stale voters would block the channel. The attack now needs K honest voters that lag or are stale.

**Tests.** `incoming_htlc_that_has_timed_out_in_a_burst_of_blocks_backs_no_forward`. The searches for `tip_age` and `no_route_deadline` put every honest voter's view back during the offer, because this check stops their attacks too, and `release_by_the_ledger_admits_no_further_forward_on_a_lagging_device` lets all voters lag during its offers.
