# A capped close kept the input that an urgent claim needed (partly open)

**Found by** a model-run reading of the fee rules.

**Symptom.** A close of a filled commitment pays its cap of 400,000 sat from the reserve's only output, and the feerate rises above what that buys. A paid forward of 1,000,000 sat got no input, and was lost.

**Cause.** A replacement must pay the holder's fee, but the feerate cap allowed the urgent close about 162,000 sat. The code also required the feerate of the holder's anchor spend alone, which Core 31 does not.

**Fix.** The urgent claim adds as many outputs to the reserve as raise its feerate cap above that fee, up to 16. Devices already sign that. From Core 31, only the feerate of the holder's chunk counts.

**Failed attempt.** The outputs alone did not help, because of the second cause.

**Still open.** The holder keeps its input if its fee exceeds half of the urgent claim's stake, what that claim's source can pay, or about 500,000 sat. The promised caps allow no such replacement. Before Core 31, the holder's own feerate counts too.

**Tests.** `urgent_close_adds_outputs_to_replace_a_fee_above_its_feerate_cap`. `forward_is_claimed_beside_a_capped_close_whose_fee_exceeds_half_of_it` is expected to fail.
