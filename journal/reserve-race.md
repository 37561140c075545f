# The race between a signature and the reserve's fees

[A review](stale-table-review.md) reproduced the loss of a forward that a device signed with a stale allowance table. **That loss is now bounded, but not fixed.**

## A wrong guess

The review blamed the stale table, and proposed a fresh one. The same forward is lost when every device has the latest table:

1. The reserve has nine outputs of 1,000,000 sat, and the table is full. Seven unsigned routes expire, and the watchtower broadcasts their closes.
2. Before the next block, the node routes its oldest HTLC. Devices compare the table with the confirmed balance, and sign.
3. The watchtower has deducted the fees in the mempool, and still sets aside the shares that paid them. The new route gets nothing.

With one output only one close fits in a block, and the forward survives. Both variants of the loss are ignored tests:

```sh
cargo test --test system -- --ignored later_shares_are_spent
```

The cause is that a forward needs one honest device, a fee needs one honest device, and these can differ. Nothing orders the two.

## Options

These were judged by reasoning only.

| Option | What remains |
|---|---|
| Votes name the newest table. | The attack above. |
| A device requires a table whose `min_height` follows the reserve's last confirmed spend. | The same. |
| The watchtower stops setting aside spent shares. | It should pass both tests. But the node can cancel the decoy routes, release their allowances, and grant new ones against the same confirmed balance. |
| An allowance has one route, or one outgoing channel. | The same release and grant. |
| An allowance has a height, below which devices sign and from which watchtowers spend. | The same release and grant. |
| The table stores the order of its entries, or a quorum checks the balance for each increase. | Either stops the dilution of a share, and nothing else. |
| Devices deduct the fees in their mempools. | A release, a grant and a forward take less time than a transaction's relay. |
| Watchtowers cap their unconfirmed fees, and allowances leave that margin. | Underpaying closes fill the cap, and block all others. |

One design had no counterexample, and is neither built nor modelled:

- A watchtower records each fee from the reserve on a close quorum, reads the records again, and only then broadcasts.
- A voter gives its key for the vote lock of a forward only if its balance covers its newest table and the recorded fees that are unconfirmed.
  It votes in either case, so no vote splits. Outputs that are requested with a certificate must then be locked too.
- Watchtowers deduct the recorded fees from the shares that paid them.

It needs a new stored record and new messages. It would leave the hidden certificate and the fragmented reserve of `docs/security.md`, which have the same bound.

## The bound

An HTLC counted at most what its claims can cost, so its amount was limited only by its channel. A test with a limit of 500,000 sat and a low feerate cap had
a third forward of 1,000,000 sat signed.

| Option | Forwards in flight, for a limit of F | Why not |
|---|---|---|
| Delete the cap. | F | One large HTLC again takes allowances that its fees cannot need. |
| Refuse a forward above F. | F times F divided by the cap | It grows with the square of the reserve, and a hostile node can negotiate a small cap. |
| Count at least a quarter of the amount. | 4 F | Chosen. |

With 30 HTLCs on each side, it changes only HTLCs above 14,288,000 sat. A peer's quota, a quarter of F, then admits one HTLC of F.
The change is one division for each allowance check.
