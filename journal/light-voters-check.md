# A check of light voters

A model that wrote none of the code compared [light voters](light-voters.md), pruned bitcoinds and [dormant voters](dormant-voters.md) with their promises. It read the follower, and ran the process tests on clusters that they were not written for.

## Promises

| Promise | Result |
|---|---|
| A forged block never breaks P1. | No path found. Only a recovery reads the ledger to admit a commitment, and it checks the signature. |
| A forgery gains nothing below its stated cost. | Two bugs and one wrong cost; see below. |
| A voter with a bitcoind follows only that. | One bug. |
| No read takes "unknown" for "absent". | No loss found. The sign check reports an unknown funding as `depth 0`, so a forward fails back if a needed device searches for over 3 s. |
| The node and the watchtowers accept a pruned bitcoind without `txindex`. | Held in the process tests. |
| A rotation keeps the checkpoint, and replaces a light voter. | Held. |
| A voter can switch its source of blocks. | Held, and now has a test. |
| Bad options get a clear error. | Held for 14 combinations of `--light`, `--dormant`, `--allow-light-voters`, `--ledger-url` and `--retained-block-count`. |

## Fixed

Each has a test in `light_voters/forced_adoption.rs` that failed before its fix. A source forces an adoption by delivering true headers and entries, and no body.

| Bug | Effect | Fix |
|---|---|---|
| An adoption kept the account outputs and spends of blocks outside the adopted chain. | One forged block gave a spend of depth 1 the depth 121, which ends a budget; the stated cost was 100 blocks. An output of an orphaned block that confirmed again later counted as spent for good, also without an attacker. | Those blocks are disconnected first. |
| A view adopted entries that it had not asked for. | A voter with an unpruned bitcoind took entries from the node. The node could also make a light voter adopt at each block, so that its scan depth stayed 1. | Only a view that is far behind, or has a long search, adopts. |
| An adoption without the last six bodies dropped the feerate. | With no work, a source replaced 2 sat/vB by the fallback of 20; the stated cost was 2 blocks. | The last estimate stays. |

The seeded histories missed the first bug because they compare only unspent outputs, and because their watchtower is honest.

## Documented, not changed

These come from reading the code, except where a run is named.

- A fork of 4 blocks can remove a new fee output from a view. That view then takes the admitted budget's output for one that was spent before its scan. A forged fee output is cheaper still, so only the table of costs changed.
- After a start, the feerate is the fallback until six bodies arrive.
- With the watchtowers down, a light device keeps its last feerate. In a run at 20 sat/vB, the node's anchor spend paid 484 sat and did not confirm.
- A peer can make its channel's entry exceed 8 MiB, for about 2,100,000 vB of spends. A light voter that knows that funding can then adopt nothing.
- A light voter that dials only the node stays stale.

Not documented: a rotation that starts within seconds of an unfunded channel's opening can be refused, presumably because a light voter still searches for the funding. That test failed in 3 of 4 runs, and in 0 of 3 with a pause of 6 s. The error says to repeat the command.

## Runs

The light and dormant settings were temporary defaults of the test kit, which also started a watchtower. Every ledger kept 4,096 blocks.

| Cluster | Tests | Passed | The others |
|---|---|---|---|
| no light voter: withdrawals, accounting, old breaches, recovery, format 5 | 57 | 55 | 2 recoveries assume an unpruned host with `txindex` |
| devices 0, 1 and 4 light: rotations, fee reserve, receipts, breaches, closes, payments | 83 | 80 | the rotation above; 1 reads the wallet on a light device; 1 needs `txindex` |
| the same: outages, failover, pinning, history, operations, withdrawals | 79 | 58 | 14 read the wallet on a light device; 3 need its `[ledger]`; 2 dial only the node; 1 assumes no watchtower; the anchor spend above |
| the same, device 4 dormant: breaches, forwards, preimages, rotations | 18 | 18 | |

A dormant light device also signed after every block that it had missed was pruned, in 7 of 7 runs. After the fixes, 40 seeded histories ended with the ledger's facts.

## Not checked

- The decoder's fuzz target: `cargo-fuzz` was not installed, and needs a second build.
- Memory on large blocks was not measured. One worker decodes all deliveries, so they cannot add up.
- Bitcoin Core's current source was not read. The retarget and time rules match `pow.cpp` and `ContextualCheckBlockHeader` in forks of it. No block version is checked, which saves a forger no work.
- No forging watchtower ran against a whole cluster, and no program of `17c5a26e` ran: the upgrade was tested only from the stored format 5.
- Nothing ran on a real bitcoind, and the traffic of a dormant voter was not measured.
