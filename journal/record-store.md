# The record store

## Problem

A voter overwrites channel records of about 5 KB (rarely 200 KB) up to 15,000 times a second, over
2,000 to 100,000 keys with Zipf skew, and commits every 1 to 2 ms. Every vote waits for a commit.
A whole device must stay under 64 MiB with 2,000 channels.

## Candidates

A scratch program gave each store that load for 5 s, open loop, with one synced commit a
millisecond. Other jobs were compiling on the same machine and disk, so the latencies are noisy:
a plain append had a p99 of 11 ms. CPU and memory were repeatable, and decided.

| Store | CPU a write, 2,000 keys | Peak RSS | p99 | CPU a write, 100,000 keys | Peak RSS | p99 |
|---|---|---|---|---|---|---|
| Overwriting a preallocated file (the floor) | 12 us | 6 MiB | 8 ms | | | |
| Appending to a file | 22 us | 7 MiB | 11 ms | | | |
| `fjall` 3.1, 8 MiB memtable | 46 us | 24 MiB | 17 ms | 76 us | 36 MiB | 43 ms |
| `fjall` with key-value separation | 42 us | 23 MiB | 15 ms | | | |
| `redb` 5.0 | 33 us | 11 MiB | 26 ms | 46 us | 12 MiB | 24 ms |
| `raft-engine` 0.4, a group for each key | 17 us | 15 MiB | 19 ms | 98 us | 174 MiB | 16 ms |
| `raft-engine`, its key-value API | 17 us | 22 MiB | 13 ms | holds all values in memory | | |
| SQLite, 4 KiB pages, checkpoint at 1,000 | 34 us | 11 MiB | 63 ms | | | |
| SQLite, 8 KiB pages, checkpoint at 1,000 | 29 us | 11 MiB | 40 ms | 35 us | 11 MiB | 24 ms |
| SQLite, 8 KiB pages, checkpoint at 100 | 31 us | 11 MiB | 17 ms | | | |

## Choice

SQLite, with 8 KiB pages and a checkpoint every 128 pages. Its CPU and memory stay flat from 2,000
to 100,000 keys. The guess beforehand was that a log-structured store would win. `raft-engine` does
at 2,000 keys, but needs 1.7 KB of memory a key. `fjall` spends its CPU on flushing and compacting
values that are about to be overwritten. `redb` was close, and remains the alternative without C.

The cost: SQLite writes each page twice, so it suffers more when the disk is saturated. In a second
round at a load average of 44, the finished store had a p99 of 100 ms with 2,000 keys, against 69
for `fjall`, 44 for `redb` and 16 for `raft-engine`, and managed only 11,500 writes/s with 100,000
keys. On an idle machine its p99 is 4 to 8 ms. The other stores were not measured on an idle machine.

The bundled SQLite calls `fsync` unless it is built with `HAVE_FDATASYNC`, which
`.cargo/config.toml` sets. The table above was measured without it; its gain was not measured alone.

## A wrong guess: background checkpoints

That second round suggested that inline checkpoints caused the tail. The commit "Checkpoint the
record database off the commit path" moved them to a thread with its own connection, every 1,024
pages, with only a short last pass blocking commits. Three alternating runs on an idle machine:

| Load | Inline p99 | Background p99 | Inline p99.9 | Background p99.9 |
|---|---|---|---|---|
| 2,000 keys, 1,600/s | 3.1-3.2 ms | 3.3-4.0 ms | 3.7-4.0 ms | 6.4-7.4 ms |
| 2,000 keys, 15,000/s | 4.1-4.9 ms | 5.8-6.5 ms | 4.9-6.3 ms | 7.5-8.8 ms |
| 100,000 keys, 15,000/s | 4.6-7.9 ms | 9.2-11.0 ms | 5.7-12.6 ms | 11.2-18.0 ms |

The median fell by about 0.2 ms at the high rate, and every tail grew, probably because a commit's
sync queues behind the checkpoint's larger one. The change was reverted.
A later attempt found the probable cause and was kept: see `voter-overhead.md`.

## Corruption

SQLite has no page checksums, and drops its log from the first damaged frame on, which would roll
back synced votes in silence. Three additions close this:

- Each record has a CRC over its key and value.
- `PRAGMA integrity_check` runs at each start, so a damaged index cannot hide a record.
- A file outside the database counts the synced commits. Syncing it with each commit would double
  the syncs, so it is written after each commit and synced once a second. It can lag but never
  lead, so it raises no false alarm after a power loss.

## Sharing a commit

Votes wait up to 1 ms to share a commit, or 2 ms under high load, and certificates up to 16 ms. The reason is less the `fsync` than the
attestation: each commit costs every other participant one signature verification.
