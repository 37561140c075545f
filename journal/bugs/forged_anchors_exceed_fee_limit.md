# Forged anchors exceeded the daily fee limit

**Found by** a model-run test of the policy, with a scripted node and real voters.

**Symptom.** A stolen watchtower key paid 2,593,400 sat of fees from the wallet, where the limits allow 750,000.

**Cause.** Devices counted only the highest fee of a channel's anchor spends, since a commitment has one anchor of ours. But a peer that names
its own output as the funding can spend it to any number of outputs with our keyed anchor's script, even on a zero-fee channel.

**Fix.** A keyed anchor counts by its output index, like an HTLC. An anchor claim must also fit the channel's format.

**Cost.** If our anchor has different indexes on the two parties' commitments, a watchtower that bumps both is charged for both.

**Tests.** `each_forged_anchor_counts_against_the_daily_fee_limit` and `keyed_anchor_of_a_zero_fee_channel_is_refused`.
