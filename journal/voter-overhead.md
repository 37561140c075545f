# What a voter spends besides secp256k1

## Problem

A witness does almost no curve work, yet took 1.5 ms of CPU an update on `peak.toml` and 0.85 ms near
saturation. A device's whole budget is 1.2 ms at 2,500 updates/s, which leaves about 0.3 ms for this
part. A real sync took about 2 ms with eight stores on one disk, against 0.3 ms alone.

**The goal was missed.** On an idle machine a witness takes 0.52 ms at 1,500 updates/s (one run, 10,000
channels, before the background checkpoints). That includes the faster Ed25519 verification.

All other figures are from a **loaded machine**, with a load average of 30 to 300 on 18 cores and a
disk that compilers kept busy. Byte and call counts mean something there. Times vary by 25% or more.

## Roofline

A scratch program overwrote a preallocated file and called `fdatasync`:

| Processes | Bytes a sync | Syncs/s | p50, ms |
|---|---|---|---|
| 1 | 8 KiB | 666 | 0.38 |
| 1 | 512 KiB | 460 | 1.01 |
| 1 | 4,000 KiB | 89 | 5.39 |
| 8 | 32 KiB | 4,930 | 0.44 |
| 8 | 100 KiB | 4,511 | 0.59 |

So a sync costs 0.38 ms plus 1.25 us a KB. The guess that the processes contend for the ext4 journal
was wrong: this file system has none, and 5,000 small syncs a second barely interfere. Bytes count.

An update is 2.9 steps. A step with its certificate has 1.4 KB, a vote record 0.7 to 0.9 KB, and a
certified state 5.5 KB. The floor is thus about 4 KB an update, and a state for each burst of steps.
The CPU floor is estimated at 0.14 ms an update for decoding, transitions and hashes, plus the fixed
cost of each commit: a sync, a signature, four wakeups and seven verifications.

## Changes

A scratch program replayed 8,000 recorded updates on 4,000 channels to one witness at 2,500 a second,
with switches that a temporary patch added. The busy disk made batches large (10 to 100 updates), which
favors the first row. Two runs each:

| Added | KB written an update | Write calls | Context switches | CPU, us |
|---|---|---|---|---|
| nothing | 62, 58 | 11.7, 11.5 | 5.6, 4.3 | 704, 573 |
| "Journal small records before they reach their table" | 58, 51 | 11.1, 9.7 | 6.5, 4.5 | 711, 616 |
| "Store a certified step instead of the state that it produces" | 29, 29 | 5.9, 5.7 | 5.5, 2.8 | 568, 530 |
| pacing and wakeup rule of "Start a commit only for replies that a step waits for" | 31, 32 | 6.2, 6.3 | 2.8, 3.6 | 507, 629 |
| "Write a slot's votes into the record of its state" | 32, 31 | 6.3, 6.2 | 3.2, 3.1 | 579, 591 |
| "Checkpoint the record database on a background thread" | 34, 35 | 6.8, 7.1 | 3.9, 4.1 | 627, 737 |

**Steps instead of states** halve the bytes. They need the journal: a step's record is put and deleted
there, and never reaches the table. The price is a replay of at most about 2,048 steps after a crash,
by a release that computes the same states. A clean stop leaves none.

**Deferred replies and fewer wakeups** show in a whole cluster, where frames are small. At about 185
updates/s with 24 ms syncs, with both commits running at the same time, a witness's context switches in
12 s fell from 26,166 to 10,783, and its CPU from 1.87 to 1.31 ms an update.

**Votes in the state's record** gained nothing here, because the replay ends before a journal row is
retired. By computation it saves 8 KB an update at 100,000 channels. That is not measured.

**Background checkpoints** cost some CPU and bytes, and shorten the tail. Three alternating replays at
1,500 updates/s:

| Checkpoint | Vote p50, ms | Vote p99, ms |
|---|---|---|
| inline | 7.1, 5.9, 7.2 | 42, 24, 45 |
| background | 7.0, 4.1, 2.6 | 22, 26, 11 |

The load fell during these runs, so this is weak evidence. An earlier attempt had lengthened every tail
(`record-store.md`). SQLite's source suggests why: a checkpoint syncs the database file only if no commit
overlapped it, so the blocking pass wrote all the earlier passes' pages. The thread now syncs the file itself.

Two changes rest on reasoning alone:

- "Spread each flush of the history over three seconds". At 100,000 channels a flush writes an estimated
  60 MB on each voter, and all commits queue behind it.
- "Let a request wait for each slot that it lacks". Replays with a backlog showed steps refused for lack of
  another slot's state, after their one retry.

## Failures

- The journal added about 8 MiB to the peak memory, presumably because a row of several MB was copied three
  times. "Split a large commit into several journal rows" bounds a row. After it, and other changes, a witness
  with 2,000 channels took 58 MiB, against 61 to 63 before it and 55 without the journal.
- Serving short requests on the network thread saved 13 to 24% of the CPU in the replay. But one thread then
  limits the rate, and the median vote took 130 ms instead of 13. It was not kept.

## What remains

In the replay, malloc is 19% of a witness, the scheduler and wakeups 14%, Ed25519 9%, BLAKE3 8%, copies 8%,
the kernel's file system 7%, secp256k1 5% and SQLite 3%. With `LD_PRELOAD`, one run each, glibc took 556 and 576 us,
jemalloc 438 us with 12 MiB more, and mimalloc 498 us with 20 MiB more.

Not built:

- **A log that is written once.** SQLite copies each journal page again at the checkpoint, about a third of the bytes.
- **Skipping the check of the peer's secret.** A voter stores the secret when it votes, and a repeated append changes
  nothing, so a witness needs the check too. `Apply` could skip it, for an estimated 6 us an update.
- **Writing to the socket from the commit thread**, which would save one wakeup a commit.
