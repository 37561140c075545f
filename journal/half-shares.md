# Half of a forward for each channel

A share guaranteed a fifth of a forward for each transaction, while a funded wallet pays up to half. The attackers choose the
commitment's weight, so they could always put the fee between the two. Three rounds of special cases had moved shares to the incoming channel.
The outgoing one was still exposed: with 113 small HTLCs on its commitment, an empty wallet and later allowances on the rest of
the reserve, a forward of 1,000,000 sat was not timed out at 60 sat/vB.

## Options

All but the last were judged by reasoning.

| Option | Reserve for 1 sat in flight | Verdict |
|---|---|---|
| Bound the HTLCs beside a forward. | 0.8 | It only moves the feerate at which the forward is lost. |
| One budget for a forward's three transactions. | 0.8 | Two filled commitments exceed it, and one watchtower does not know what another has spent. |
| Half for each of four transactions. | 2 | The simplest, but the default reserve would back 5,000,000 sat instead of 12,500,000. |
| Half for each transaction, while the reserve lasts. | 1 | The attackers' own forwards can cost 150% of their allowances at any feerate. |
| Half for each channel, at one feerate for its close and its claims. | 1 | Chosen. |

The choice deletes the settled forwards, the search for preimages, the moving of shares, the fees spent by each channel and the
raised cap. So a share can no longer be spent twice after a pending step is replaced. The subtraction of spent fees was
also unsound: a large forward could pay for the close and then leave the state, and its fee was charged to the remaining shares.

It costs a fifth of the capacity: allowances total R instead of 1.25 R, and a peer's default quota is 2,500,000 sat instead of 3,125,000.
A paid forward alone on a small commitment is guaranteed less for its close than before, 28% instead of 50%; that is still about 770 sat/vB for 1,000,000 sat.

## Wrong guesses

A model-run review of the first version found both by reading.

- **An HTLC transaction may take its whole share again.** The reasoning was that only a fee rise could make use of that. But an
  eviction also raises a fee, so the attackers' forwards could cost 1.45 times their allowances.
- **The order of arrival protects a forward.** Its outgoing share had no demand until its route existed. With a reserve 500,000 sat below
  the limit, later allowances took all of it. The unassigned part of each allowance is now set aside in that order too.

## Several inputs

With the reserve in four outputs of 250,000 sat, the close of 318,000 sat still failed: several inputs paid at most half of the cap.
As the last source they now pay the cap less one replacement's increment. The rule for the other sources is unchanged, because
more inputs lower the feerate that a cap buys.

## Left as they are

- **A hanging mempool call** delays a pass by 30 s. The entries of the reserve's spenders were read in sequence, which multiplied that;
  they are now read concurrently. A shorter timeout would make a busy bitcoind look like an empty mempool.
- **A device's restart** resets its count of wallet fees. Storing it would add a write to each close, and an attacker cannot restart an honest device.
- **A stolen watchtower key** can burn the reserve. An honest watchtower may need all of it in one day, so no daily limit can be lower.
- **A reserve below its limit** reduces the shares of allowances that a watchtower first sees together. An order in the allowance table would fix that, and needs a new format.
- **A spent share** stays set aside until its allowance ends, although the balance has fallen too. That can take the part of an older allowance that has no route yet.
  Keeping that part would not help, because the node can route, cancel and route again. The review reproduced this loss from a full reserve.
