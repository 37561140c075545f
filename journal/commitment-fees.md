# What a commitment fee can cost us

## Problem

One bound, `max_feerate_per_kw` (25,000), applied to both funders. A peer's `update_fee` of
101 sat/vB broke it and failed the channel, so one spike closed every peer-funded channel. Our own
`update_fee` was checked only against our whole balance: on 25,500 sat it left 640 sat of a reserve
of 1,000, and on 25,000 sat it certified a commitment without outputs, which no device can sign and
no step can withdraw.

The checks missed this because the simulated peers share the product's idea of a valid feerate, and
no test combined a small channel with a high estimate. Only `HoldLocal` built its transaction before
the vote; `SignRemote` built it at signing time.

## Is the peer's fee free?

| Effect | Finding |
|---|---|
| trimmed HTLCs, dust exposure | None. HTLC transactions pay no fee, so `is_htlc_trimmed` has no feerate. |
| our output in a current commitment | None. The funder's output pays, down to zero. |
| a **revoked** commitment | **A loss.** A penalty recovers outputs, and the fee is no output. |

The first guess, "remove the upper bound for the peer", was therefore wrong. The peer signs a
commitment that pays 4,840,660 of its 5,000,000 sat as fee and anchors, lowers the feerate, forwards
its balance to itself, and broadcasts the revoked commitment. We lose what it has spent beyond
159,340 sat, and a peer that mines collects it. That is the attack `breach_with_high_fee`.

The old bound did not prevent it either. At 25,000 sat/kw, 483 HTLCs of the peer raise the fee to
2,101,100 sat, and 483 trimmed ones burn up to 482,517 sat at any feerate.

## Options

| Option | Result |
|---|---|
| a higher default bound | Existing clusters keep theirs, the next spike closes channels again, and the attack grows with the bound. |
| a bound relative to the ledger's estimate | A vote must not depend on the ledger. As a sign check it stalls the channel, because BOLT 2 cannot decline an update. |
| a bound on the fee relative to the reserve | 30,000 sat/kw on 1,000,000 sat is already 2.9 reserves, so it fails honest channels. |
| **accept any affordable feerate, and remember the peak** | Chosen. |

The state keeps the most of the peer's funds that one of its commitments left to fees, anchors and
trimmed HTLCs. Rule `fee_exposure` refuses a route, and the node refuses an invoice, if the peer's
remaining balance would be more than `max_dust_exposure_sat` below that peak. So the refusal falls on
an HTLC, which can be failed, and never on an update, which cannot. The price is liquidity: after a
spike the peer cannot spend the peak less 25,000 sat until it closes, because a revoked commitment
stays valid for good. At 500 sat/vB without HTLCs that is 96,660 sat.

A hostile node could route an HTLC before the peer's commitment has it, and sign the expensive
commitment afterwards. `SignRemote` therefore repeats the check while such a route exists.

The peak is encoded only above `max_dust_exposure_sat`, so stored states keep their digests.

## Commitments that can be broadcast

`SignRemote` and `HoldLocal` now require an output, and a funder who can pay the anchors and
253 sat/kw. The second part closed another gap: the peer's HTLCs were not checked against the fee at
all, so a funder could spend down to its reserve with 333 HTLCs and leave our commitment at
0.07 sat/vB. The full fee is still not required, because updates may cross (BOLT 2, `update_fee`).
For the same reason the peer's `update_fee` must be affordable only with its own HTLCs.

## Not solved

- In a channel that we fund, the peer's HTLCs raise a fee that we pay, at our feerate. BOLT 2 cannot
  decline them; `max_accepted_htlcs` and `max_feerate_per_kw` bound the amount.
- Commitments that were revoked before this rule existed have no recorded peak.
- A channel that already has a certified commitment without outputs can only be force closed.
