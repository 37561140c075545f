# Shares of the fee reserve

A model-run review of on-chain fees, zero-fee commitments and the recovery from keys. The sizes of the shares have since [changed](half-shares.md).

## Reproduced

The first three have default limits, a reserve and a paid forward of 1,000,000 sat, and an empty wallet.

| Attack | Result | Fix |
|---|---|---|
| Unsigned routes into seven channels expire at 400 sat/vB. | Five closes of 129,600 sat reached the floor of 25%. The signed forward got no close, and expired. | Shares |
| The same, with an allowance for each route. | The same. No vote bounded the table's total. | Shares in order of arrival, and two vote rules |
| The peer adds 113 HTLCs of 1,000 sat. | The forward is claimed at 36 sat/vB, and lost at 60. | [A higher cap](#a-filled-commitment) |
| Forwards of 11,239 sat at 20 sat/vB, for which a watchtower pays no close. | Devices signed past `max_dust_exposure_sat`, because their threshold was two thirds of the watchtower's. | One threshold; the margin is the node's |

The docs bounded the first loss by 1.25 R. That was wrong: a large HTLC counts only up to the cap on one allowance.

## Options for unsigned forwards

The rejected options were judged by reasoning.

| Option | Why not |
|---|---|
| Pay only for HTLCs with an allowance. | Rounds of unsigned forwards reuse the free allowances, and a signed one lives for up to 4,032 blocks. |
| Divide the current balance in proportion to the stakes. | Each round takes a constant fraction. |
| Pay only with the devices' statements. | The node can keep a signed HTLC in the stage before that proof. |
| Subtract each fee from a share. | A watchtower does not know the fees of another. A share is instead bound to one channel, which has one close. |

The chosen order of arrival needs the watchtower to see each allowance. The node could empty the table with a future
`min_height`, or dilute it without limit, so voters now refuse both. Allowances of pending steps keep no share
between polls, because a device need not have counted them. The order and the daily fees are stored in a file.

## A filled commitment

At 60 sat/vB the close cost 318,000 sat. The share paid at most 200,000, and the other 800,000 sat were kept for that same forward.

| Option | Verdict |
|---|---|
| Size each allowance for a full commitment at 500 sat/vB. | No. That is 5,000,000 sat a channel, so the default reserve would back one forward. |
| Accept fewer HTLCs. | No. It only moves the feerate at which the forward is lost. |
| As the last source, pay up to half of the forward from what no other share needs. | Chosen. Unsigned forwards could already reach the same floor. |
| Release the outgoing share of a paid forward. | No. A hostile node's later allowances would take it. |
| Give that share to the incoming channel's anchor spend. | Chosen. That guarantees 60% of the forward, above the cap. |

With both changes, the forward was still lost at 90 sat/vB beside seven unsigned forwards. One of their closes split the reserve's
only output and kept a quarter, so no single input could pay 470,670 sat. A split now keeps the largest share.

## Suspicions that were wrong

These were settled by reading.

- A false point as ledger evidence. A balance or HTLC script commits to the point through two hashes, and without
  such an output every output of the HTLC's amount must be spent. Copied basepoints only add a second script.
- A commitment above 10,000 vB. With 228 HTLCs it has about 9,970.
- A pin through the node's sweep of an undelayed output. Devices give every such input a timelock of one block.
- A false `payment_basepoint` in `RemoteBalance`. The message still pays the wallet, and only a recovery may ask.
- Small HTLCs or a route of 1 msat that hide a forward from the stake. The second hides only the attackers' own gift.
- The cancelled renewal of a write-off's charge. It only waits for a queued charge.

## What remains

- An allowance whose certificate the node hides divides the unshared reserve with those of other pending steps.
- A split keeps one large output, so a second close near its cap can lack an input.
- Unpaid forwards below five times their close's fee, including those from 562 f to 1,405 f sat at f sat/vB, depend on the free
  reserve and the wallet. Keeping the allowance of a lost forward would stop the repetition, but the attackers can settle
  that HTLC in the closed channel's state, which erases the evidence.
- A watchtower does not replace a large commitment of the peer with our smaller one when the cap is too low for a child.
  The peer could answer by paying more than the cap.
- Devices count the node's anchor fees in memory, and do not check the commitment's funding output. So a hostile node
  can have the wallet pay for its own transactions, within `daily_fee_limit_sat`.
- A node that loses its disk while it records a payment's preimage on several channels can settle only some parts.
