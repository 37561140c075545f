# A forward whose close costs more than its share is lost (open)

**Found by** model-run reviews. With 114 HTLCs on the commitment, 100 sat/vB, an empty wallet and no unshared reserve, a paid forward of 1,000,000 sat is not claimed. Its close costs 53% of it.

No attempt was built. By reasoning: the feerate can rise after the signature, so no rule at that time excludes the loss. A bound at the current feerate must assume a full commitment, and would refuse forwards
below about 20,800 f sat. A larger share moves the threshold by a factor of two at most, and raises what decoys can waste.

`forward_is_claimed_if_a_filled_commitment_costs_over_half_of_it` is expected to fail.
