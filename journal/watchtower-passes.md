# What a watchtower's pass reads

## Problem

With 100,000 channels and a block every 1.3 s, no pass finished within six blocks, and the node refused 6,577 forwards (`capacity.md`).
The reports already had only changed states. But a pass took 25 dependent round trips for them, and dozens more for the recorded preimages of
every channel with an incoming HTLC, 64 channels a request. All seven voters sent each changed state, and the watchtower rebuilt every record and route.

## Decisions

A pass still merges the whole report of a close quorum, so K-1 voters can hide nothing more than before.

| Work | Now | Not chosen |
|---|---|---|
| pages | four at a time, from starts that follow the certified states | a change log on the voters: one round trip, but its cursor must survive restarts and rollbacks |
| changed states | one witness is asked first for each range; the others wait up to 500 ms, and then send what it omitted | one head start for the whole read: the others verify nothing, so they would catch up after a page or two |
| records and routes | only those with a new state, a pending step or a close request | |
| preimages | only of closing and expiring channels, and the pass acts on them at once | a request for the slots that have any: a lying voter would list all |
| a voter's lost preimages | all are read at each poll interval, beside the passes | a part in each pass: the repair would take minutes |
| shares of the reserve | still computed for all allowances | skipping that while no channel closes: a large node always has one, so only the benchmark would gain |

A first reporter that withholds its pages delays a pass by 3.5 s at 100,000 channels, and by 31 s at `max_slot_count`.

## Numbers

Both watchtowers ran in one cluster, on 4-core machines, with 100,000 channels, 2,500 and then 5,500 arrivals/s, and 20 ms to the voters.
The first column is of a run with a block every 3.25 s, and the others of one with a block every 1.5 s. Single runs.

| | Without the first reporter | `419a734` | `41bb156` |
|---|---|---|---|
| blocks from the last pass to the tip, in 88 samples | | 3 to 9; 39 samples had six or more | 0 or 1 |
| passes in 120 s | | 22 | at least 71 of 80 blocks |
| cores | 1.1, against 0.9 beside it | 0.9 | 1.3 |
| CPU a pass, s | | 5.0 | 2.0 to 2.2 |
| memory, MiB | 1,400, against 1,100 | 1,233 | 1,601 |

So the lag is gone, and the **CPU a second rose**, because every block now gets its pass. A third of it is the main task, mostly the shares. The allowance table changes
several times a second, so every voter still sends it in every pass. Two later changes were not measured: the table is decoded a leaf at a time, for which the profile had 6%, and the kept records
are smaller and no longer cloned for the shares. Nor was the move of the first reporter from the fastest voter to a witness, or the new shares of `1d8c8a6`.

## Wrong guesses

- **The visit to every channel is the cost.** Without the first reporter, the CPU did not fall. The profile was the decoding of duplicates and of the table.
- **Any known slot can start a page.** A review found that one lying voter and the node can create an entry for any slot. Each honest voter would then be asked for a million pages.
- **A pinned seed keeps its scenario.** Fewer requests gave seed 21598 another run, without a breach, and the 150 quick seeds lost their rarest event. The first is now a directed test, and the others go on until each event has occurred.
