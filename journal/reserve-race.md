# The race between a signature and the reserve's fees

[A review](stale-table-review.md) reproduced the loss of a forward that a device signed with a stale allowance table. **That loss is now bounded, but not fixed.**

## A wrong guess

The review blamed the stale table, and proposed a fresh one. The same forward is lost when every device has the latest table:

1. The reserve has nine outputs of 1,000,000 sat, and the table is full. Seven unsigned routes expire, and the watchtower broadcasts their closes.
2. Before the next block, the node routes its oldest HTLC. Devices compare the table with the confirmed balance, and sign.
3. The watchtower has deducted the fees in the mempool, and still sets aside the shares that paid them. The new route gets nothing.

With one output only one close fits in a block, and the forward survives. Both variants of the loss are tests that are expected to fail:

```sh
cargo test --test system -- later_shares_are_spent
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

The most complete design has four parts, and is neither built nor modelled:

1. **An update quorum checks the reserve.** A voter gives its key for a forward's vote lock only if its certified table has the allowance, and its balance covers
   its newest table. It votes in either case, so no vote splits. Outputs that are requested with a certificate, and the statements on offered HTLCs, need
   that quorum too. This also removes the hidden certificate, and with it the shares of pending allowances.
2. **A watchtower announces each fee.** It records the balance after the fee on a close quorum, reads the records again, and only then broadcasts.
   Voters use the lower balance.
3. **The table stores the order of its entries.** Otherwise allowances that follow the signature still dilute it, if a watchtower first sees them together.
4. **Spent shares are no longer set aside.** Otherwise a second watchtower that sees a fee before a forward underfunds that forward.

Any one part leaves an attack of the same size. Together they change a stored format, add a durable record and a round on the slow path, and make each fee
wait for a close quorum where K devices suffice now. The fragmented reserve of `docs/security.md` would remain.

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

## Review of the bound

A model-run review confirmed the bound and its rate of 44 blocks for one table and current ledgers. It reproduced four other faults:

| Fault | Loss | Outcome |
|---|---|---|
| Voters accepted the table operation of format 3 in new steps. It lacks the checks of `min_height` and of the total. | 1,000,000 sat, with the reserve untouched | Only a stored step may have it. Adding the checks instead would stall a pending release of format 3. |
| Watchtowers gave shares to the tables of all slots, so one entry in a former table took the reserve for good. | The same, also with an honest node | Former tables divide only the unshared reserve. |
| A release by the ledger did not raise `min_height`, so a device that lagged by 47 blocks signed one forward after another. | Nine times F | Such a release needs a `min_height` of the HTLC's spend. |
| A moved table starts empty. | Twice the bound in flight | Documented. The move needs an approval. |

Its controls confirmed the causes of the two ignored tests. Devices refuse if the table is fresh and the fees are confirmed, and the forward survives cheap decoy closes.

## Review of those fixes

A second model-run review reproduced five more cases.

| Case | Outcome |
|---|---|
| The first fix required only the height of the close. Nine channels that closed in consecutive blocks still lost nine times F. | The release needs the height of the last spend. |
| Each former table admitted another `daily_write_off_limit_sat`, under its settings version. | Voters look for the charge in their current table. |
| After a move, a hostile node fills the new table, and an earlier forward loses its share. The first fixes caused this. | Documented. Two tables can exceed the reserve, so one must lose. Keeping the earlier shares would let a replaced node's entries starve an honest one for weeks. |
| After an upgrade, a table step of format 3 that exactly two voters have stalls the table while another voter is down. The first fixes caused this too. | The upgrade steps require all voters. It ends when the voter returns; with the alternative, a rarer stall would be permanent. |
| After `max_dust_exposure_sat` is raised and lowered again, a hostile node keeps the higher limit for a peer's fee on keyed anchors: 841,075 sat. | **Not fixed,** and documented with the other older limits. A fix changes state digests. `cargo test --test system -- fee_exposure_is_bounded` reproduces it. |

The write-offs were first fixed by counting a moved table as a tightened limit. A third review reproduced a stall with that: a node without its offer statements
could not have the commitment signed again. Other tightened limits still cause that stall;
`cargo test --test system -- --ignored limit_is_tightened` reproduces it. A step without effect on both channels should end it.

A fourth review only read the present fix, and found no loss. A write-off that is pending across a move closes its channel if the new table has no room for it.
No test has such a write-off.

## Cost

Three alternating runs of 20 s on an idle machine with 32 vCPUs. The later commit also has the changes to reconnection and to the gateway. Times are in ms, and nothing was refused.

| Workload | Figure | `e96d8ab` | `74e96c8` |
|---|---|---|---|
| `peak`, 2,000 channels | p99 | 81, 82, 81 | 84, 79, 80 |
| | device's CPU an arrival | 2.49, 2.51, 2.46 | 2.52, 2.31, 2.31 |
| `capacity` at 1,000/s, 100,000 channels | p99 | 135, 68, 63 | 62, 60, 79 |
| | device's CPU an arrival | 2.17, 2.20, 2.11 | 2.16, 2.10, 2.16 |

Those differences are within the noise. But `small_recovery` with `busiest_pending_htlcs = 230` had a p99 of 143, 145 and 139 before, and 175, 169 and 150 after. That is not explained.
