# Review of the shares, the incremental watchtower and the shorter rotation

A model-run review of the half shares and of the changes to the protocol, cryptography, client, rotation and watchtower after 419a734.
**It ends with a reproduced loss.**

## Reproduced and not fixed: a signer with a stale table

A device signs a forward if the reserve's balance covers the total of the allowance table *that it has*. The node decides which later
versions that device sees. The watchtower has the latest, so the device's check says little about the funds that are left.

1. With the reserve at `fee_reserve_sat` and an empty wallet, the node grants allowance A for an incoming HTLC of 1,000,000 sat.
2. Without device 2, it grants the rest of the table to unsigned forwards, and lets their routes expire. Their closes cost more than A's outgoing half.
3. It routes the HTLC, and device 2 and two colluders sign. The later shares are still set aside, so A's outgoing share is 0.
4. No source pays for the outgoing close. The HTLC is still unspent when the incoming one expires.

```sh
cargo test --test system -- later_shares_are_spent
```

The test uses 400 sat/vB in step 2 and 100 sat/vB in step 4. By reading, any feerate works: filled commitments make step 2 expensive, and a share of 0 pays for nothing.
Also by reading, a forward above the cap on one allowance is lost whole, and 419a734 had the loss without step 2's closes.

Changes to the watchtower alone were judged by reasoning, and none is complete:

| Option | How the node defeats it |
|---|---|
| Keep A's unassigned part like a share. | It routes, cancels and routes again. |
| Stop counting spent shares, by reading the ledger. | It keeps underpaying anchor spends in the mempool, or spends A's outgoing half on a decoy route. |
| Let an older allowance take from later ones. | Its own old allowance, routed repeatedly, drains later signed forwards. |

Two changes to the protocol are candidates. Neither has been built or modelled, and [neither suffices](reserve-race.md).

- **A fresh table at the signer.** Each vote on a route or a forward names the newest table step for which its voter has voted. A device signs only with a table
  at least that new. The two quorums share an honest voter, so the device sees every allowance that preceded the forward. The vote still depends on no balance.
  A lying voter must not be able to name a step that does not exist, and a pending step that is never certified must not stall forwards.
- **One allowance for each route, with its order in the table.** An allowance names its outgoing slot and ticket, so its outgoing half is spent at most once, and
  a second route needs a new entry and so a newer table. With the order stored, every watchtower serves older entries first, whenever it reads them.
  Windows cannot name their routes, so busy channels would need another design.

Deleting the cap on one allowance fixes nothing, but bounds the loss by `fee_reserve_sat`. It would also limit a forward to that amount.

## Fixed before they were merged

| Finding | Evidence |
|---|---|
| The outgoing half had no demand until its route existed, so later allowances took it. | Reproduced: 1,000,000 sat at 100 sat/vB. The test passes with the fix. |
| An allowance for a slot without a channel lost its index in the order of arrival. | Reading |
| An anchor spend and an HTLC transaction could each take a whole share. | Reading |
| The watchtower derived its pages from all known slots. One lying voter with node-signed steps could make each pass ask honest voters for 1,048,576 pages. | Reading; the fix has a test |

## What else remains

These were found by reading, and `docs/security.md` lists them.

- A hidden certificate leaves an allowance to divide the unshared reserve with the pending tables that liars report.
- Splits keep one large output, and a close of the attackers can use it up.
- A hostile node can fill a commitment itself, which makes any forward below about 20,800 f sat at f sat/vB not worth its close.

## Suspicions that were wrong

These were settled by reading.

- An incremental pass misses a change. A record is kept only if its state is the same object and no voter reports a step, a lock or a close request.
- A pass skips the deadlines when it reads no preimage. `update_records` has checked them.
- A recovery loses its routes. It shares the watchtower's setting, so its records are indexed.
- The first reporter's head start hides a state. It only delays the others, by 500 ms for four ranges.
- A client keeps old nonces, points or a replaced voter's link through a rotation. Each is dropped, and seals still decide what the old roster has done.
- The erasure skips old terms. A slot's outputs are never removed without a replacement, so a skipped slot has none on disk, and the marker precedes the new keys.
- Flushing the journal beside commits drops history. Unapplied operations are carried over.
- HTLCs of equal value multiply one share. Each extra one pays us more than its fee.
- A table of format 3 above the lower limit accepts no release. The vote rule applies only to an increase.
- A batch passes wrongly when its generator term cancels the first nonce. The other terms must then sum to the identity, as before.

## Covered

Read as diffs, with the code around them:

| Area | Commits |
|---|---|
| Shares | 1d8c8a6, and its earlier versions |
| Watchtower and resolver | 90ba2ba, 41bb156, 9cf88fc, de04d67, dc20a7a |
| Rotation | 02543b1, 9d81c6b, 7aca376 |
| Voters, cryptography and links | d5acfde, e5c91e8, 9352ed2, 3ad6a48, 1807182, d55040d |
| Client and node | 99bc3cf, 89b5134, 3235233 |
| Replaced tests | 89cbc55 |

Only the two tests above were run. The model of abort requests, the passphrase prompt, the fuzzers and the other changes to tests and docs were not reviewed.
