# The fee reserve

## Problem

Our HTLC transactions have no fee of their own, so the watchtower pays from the wallet. The attack
`exhaust_wallet_before_htlc_claim` breaks no rule. The node puts all of the wallet but 25,000 sat into
a channel and requests its close at 48 sat/vB. The watchtower finishes that close, and then cannot pay
for the close of the channel with a fulfilled forward of 1,000,000 sat. The peer takes it. The wallet
stays empty, so every later forward can be taken too. Mutation `no_fee_reserve` reproduces this.

## Options

All but the last were rejected by reasoning, each by an attack on it.

| Option | Attack |
|---|---|
| The watchtower pays only for claims with a deadline | The node makes real forwards until the wallet is empty, and steals the next. Something must stop new forwards. |
| The node's transactions leave change that grows with the HTLCs | It has a funding transaction signed while no HTLC is pending, and broadcasts it later. |
| Devices compare the wallet's balance with the HTLCs | The same. The device that signed the funding need not be the one that signs the forward. The node can also merge all outputs into one, and keep that in the mempool. |
| A separate reserve, whose balance is N-K+1 times the forwards that a device knows | One device admits a large forward. Another, which never hears of it, admits small ones that drain a third of the balance at a time. This was the first design. |
| Check the reserve before a vote | A balance can fall, so honest voters would split. |
| A reserve output for each channel | Sound and purely local, but an on-chain transaction for every channel that a peer opens, each sized for the worst case. |
| Sweeps refill the reserve | The attack could then be repeated until the channels are empty too. |
| **A separate reserve with a fixed level R** | Chosen. |

The fixed level is what makes it sound under repetition: at every signature the reserve holds R, and
each of the N-K+1 honest devices has admitted at most R/(N-K+1).

The need is a share of the amount, not a feerate times a weight. The peer chooses the weight: 483
HTLCs at the cap of 500 sat/vB would need 10,000,000 sat for each channel. A forward needs two anchor
spends and one HTLC transaction, so at a fifth each, real forwards take at most 60% of R.

## Forwards that were never signed

A route, or a `SignRemote` that fails its sign checks, is certified without the reserve's consent. The
watchtower must treat it as real, because one honest signer and K-1 liars who deny it look like one
liar who claims it. Proof from the peer's acknowledgement does not help: the node withholds that for
the forward that it wants to steal. So the damage is limited instead. Anchor spends stop at 40% of R.
An HTLC-success transaction for a false route earns five times its fee, so emptying the rest costs the
attackers at least what is in flight.

## Cost

An update pays one addition and one look-up of a balance for each forward, on the node and on the
signers. Keeping an exact total would have touched every step. The bound only grows, and is counted
again from the states when it reaches the limit. A cluster that runs at its limit counts often, in
time linear in its channels; that was not measured. Each device now scans the UTXO set at its start.

`Limits` is inside the manifest, whose hash is the cluster id, so a plain new field would have changed
the id of every existing cluster. Limits without a reserve keep their bytes.

## Not done

Fee caps still apply to one transaction. Each output is spent once, so they bound one channel, but the
node can open and close channels until the wallet is gone. A budget that spans channels would be kept by
each device, like the daily limit, and would only slow that down. It no longer endangers forwards.
