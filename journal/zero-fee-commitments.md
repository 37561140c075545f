# Zero-fee commitments

## Problem

A peer alone kept a version 2 commitment out of the blocks and took an HTLC of 300,000 sat: under Core 31 by filling its
cluster, and under Core 29 by defeating the carve-out. Version 3 allows one child of 1,000 vB, which ours can replace.
The builder follows revision d981034 of pull request 1330 of lightning/bolts, and gives the txids of all 11 of its vectors.

## Ledger evidence

To fail a forward back, voters must know that the confirmed commitment has no unspent output for it. That output's script
depends on the per-commitment point, which the hostile node names. The owner's keyed anchor proved the point, and the new
format has no such anchor.

| Option | Verdict |
|---|---|
| Take the point from the certified state. | A revoked commitment's point is on disk only, and a hidden step's is in no certified state. A vote may need neither. |
| No point: wait for every output of the HTLC's amount. | Sound. But an equal HTLC with a later expiry, or an equal balance, then costs the incoming channel. |
| Prove the point by the owner's balance output. | Sound, but a peer without a balance has none. |
| **By that output or by an HTLC output; otherwise wait for every unexplained output of the amount.** | Chosen, for both formats. It deletes the anchor proof and the test for two outputs. |

The argument:

1. K devices signed the confirmed transaction, so our builder made each of its outputs from the true point.
2. A taproot output key binds its internal key and its tree. The only key that the peer chooses freely is its payment key. It
   appears in a BIP 86 output, a one-leaf tree under the NUMS point, or an anchor's tree. None has the shape of a delayed
   balance or an HTLC, so none can match one. The two keyed anchors had one shape, which is why they needed a rule against equal scripts.
3. So a match is with a balance or an HTLC of the true point, and has equal keys in its leaves. A key is B + H(P, B) G, so
   two equal ones with different (P, B) are a hash collision. The internal key alone would not do: the revocation key is
   symmetric in its two points, and a peer can use a point as its basepoint.
4. A peer that copies our basepoints makes the outputs fit both owners. The HTLC itself is always a candidate, so its true owner
   is among the matches whenever it has an output.

A false point is now "not yet" in place of a violation, because a true one may have nothing to prove it. The resolver uses the
same test on a voter's secret. Without a balance of the peer, it reads that voter's HTLC records until one matches.

## The node's close without a watchtower

The node had just lost the power to pay fees from the wallet, but a zero-fee commitment cannot confirm without one.

| Bound on its anchor spend | Verdict |
|---|---|
| A charge in the allowance table | That step needs an update quorum. Without witnesses one device could block a close, and 30 fundings use up the limit. |
| Half of our balance in the named commitment | Stateless, but node and peer can spread our funds over any number of channels, and fill each commitment with HTLCs. |
| Prepaid by the funding charge | Devices cannot tell who really funded a channel, and it leaves out those of peers. |
| **Twice the estimate, and a daily total in each device's memory** | Chosen. Any K signers include one of N-K+1 honest devices, so each gets that part of `daily_fee_limit_sat`. A device's restart resets its count. |

## Enough outputs

| Option | Verdict |
|---|---|
| Split ahead, one output for each channel | 2,000 outputs of 5,000 sat pay for no close above 14 sat/vB. |
| A split transaction when closes wait | It competes with them for the only output, and needs its own replacement logic. |
| **Each anchor spend splits its change while others wait** | Chosen. 16 more outputs fit a child. The floor of 25,000 sat keeps outputs usable without a later merge. |

Development build, 3-of-5, 2,000 channels, an empty wallet and one output in the reserve, on a machine with a load average near 200:

| Run | Result |
|---|---|
| `close_all_in_spike.toml`, 10 sat/vB, reserve of 39,490,000 sat | every commitment confirmed, after 37 s |
| `breach_all_in_spike.toml`, 10 sat/vB | no breach unpunished; the slowest first penalty after 21 s |
| `a_recovery_closes_2000_channels`, 20 sat/vB, reserve of 10,000,000 sat | 1, 11, 181, 353, 558 and 780 closed after the first six blocks; 1,472 after 45, with the reserve spent; all after 191, from the first sweeps |

## HTLCs a side

With at most 25 a side, trimmed HTLCs could not exceed `max_dust_exposure_sat`, and the rule `fee_exposure` could go. The
counts below are computed, not measured: the held HTLCs and one second of the highest rate on the busiest channel.

| Workload | HTLCs a side |
|---|---|
| the main job | 13 |
| `overload` | 25 |
| `mixed_faults` | 37 |
| `two_of_three` | 104 |
| `full_channel` | 483 |

So the limit is the specification's 114, the node's default stays 30, and `fee_exposure` stays. Only the two `full_channel` workloads use keyed anchors.

## What went wrong

- The sign check on current limits refused to fund a stored anchor channel that was still opening, because old limits read
  `allow_anchor_channels` as false. The fixtures found it.
- The recovery of 2,000 channels never ended: the change that the closes left was worth its fee but not the devices' cap of half, so they
  refused the drain forever. The drain now applies that cap.
- The first splitter forgot the waiting closes whenever several blocks arrived at once.
- A seed reported a fee of 81,252 sat against a bound of 52,800. The anchor spend had outbid a pin; the checker now allows for its 1,000 vB.

## What remains

- With both accounts empty, no close of ours can confirm. A recovery then needs a deposit, or a close by a peer.
- A peer can raise the cost of our close from about 330 to 1,160 vB, at no cost if we outbid it.
- Our claims on the peer's confirmed commitment can still be pinned by its version 2 spends of the same HTLC.
