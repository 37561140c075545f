# A forward whose close costs more than its share is lost (open)

**Found by** model-run reviews. With 114 HTLCs on the commitment, 100 sat/vB, an empty wallet and no unshared reserve, a paid forward of 1,000,000 sat is not claimed. Its close costs 53% of it.

No attempt was built. By reasoning, no rule removes the loss:

- **A cap above half at the deadline.** A hostile node chooses a channel without a balance of ours, so the forward is the whole stake. The promises limit its anchor spend to half of that.
  A watchtower cannot tell an unsigned route from a signed forward, so each such route would waste the higher cap too. And at any cap, a forward of half the size is lost again: its close then costs more than it rescues.
- **The outgoing share of a paid forward.** It helps only where we have a balance, and another watchtower may have spent it. [Rules that moved shares](../half-shares.md) each left a theft.
- **A bound at signing.** The feerate can rise afterward, and the peer can add HTLCs. A bound for both assumes a full commitment at 500 sat/vB, and refuses every forward below 10,400,000 sat.
  At the current feerate f, it refuses those below 20,800 f sat and still misses a rise.

`forward_is_claimed_if_a_filled_commitment_costs_over_half_of_it` is expected to fail.
