# A fee rise makes admitted forwards not worth claiming

**Found by** three seeds, which were then changed to wait for the node's estimate.

**Symptom.** 14 forwards of 8,000 sat are admitted at 1 sat/vB, and paid. The feerate rises to 45 sat/vB until their expiry, and the sender goes offline.
None is claimed: 112,000 sat, against a `max_dust_exposure_sat` of 25,000.

**Cause.** The bound uses the feerate at admission. A faster poll does not help, because the rise can follow the forwards.

**Not fixed.** Each HTLC transaction then costs about 12,600 sat, so a claim loses more than the HTLC. The only bound for every rise uses the feerate cap of 500 sat/vB.
That limits a channel's forwards below 281,000 sat to a total of 25,000 sat, and so refuses every forward between those amounts. A lower margin only moves the threshold.

**Test.** `small_forwards_before_a_fee_rise_lose_at_most_the_dust_exposure` is expected to fail. `small_forwards_after_a_fee_rise_lose_at_most_the_dust_exposure` is its control.
