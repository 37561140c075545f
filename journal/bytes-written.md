# Bytes written

## The problem

A voter wrote 27 to 42 KB an arrival at the reference load, for about 4 KB of new data, and the node 22 to 30 KB.
The target is 10 KB. **It is met only by the node and the slowest device; other voters write 11 to 15 KB.**

`strace` on a witness for 15 s, on a machine so loaded that one commit held eight arrivals:

| File | KB an arrival |
|---|---|
| the log of `records.db` | 9.0 |
| `records.db`, at checkpoints | 6.1 |
| the history's index, with its log | 1.5 |
| the ledger index, with its log | 0.4 |
| `WATERMARK` | 0.01 |

The guess was stored states. But the largest cause shows only on an idle machine, which has more than one commit
an arrival: each logged about three 8 KiB pages besides its data (the header, the free list, the tree). Second, a
checkpoint copied every journal page again. The allowance book and the watermark do not matter.

The floor for a buffered file is the data plus one 4 KiB page for each sync, so about 9 KB at this commit rate.
Fewer commits would cost latency.

## Options

| Option | Outcome |
|---|---|
| `raft-engine` as the journal | Not built. It would save an estimated 2 KB a commit more, and put protobuf, Prometheus and LZ4 into the device. |
| A log of our own | Not allowed. |
| One database with 1 KiB pages | Not built. An estimated 22 KB, because checkpoints still copy everything. |
| **Two SQLite databases as segments** | A segment is checkpointed only after `DELETE` and `VACUUM`, and SQLite skips pages beyond the new end. So its log is an append-only file with SQLite's recovery. |

The table now changes only on a background thread, so no commit retires rows, and the second connection for
checkpoints is gone. The history operations that a retired segment still owes go into one row of `records.db`.
That table is format 2's journal, so an upgrade is one transaction, and only after a crash.

## Measurements

KB an arrival, from `write_bytes`. `peak.toml` with all processes on one 8-core machine, on four machines, each with both builds:

| Build | Devices 0 to 3 | Device 4 | Witnesses | Node |
|---|---|---|---|---|
| `edae347` | 29.4 to 33.8 | 26.0 to 26.9 | 29.7 to 31.9 | 21.9 to 23.8 |
| segments of 16 MiB | 13.5 to 14.8 | 12.8 to 13.2 | 13.1 to 13.8 | 10.2 to 11.6 |
| as kept, on later code; two runs on a fifth machine | 11.5 to 13.4 | 9.7, 9.8 | 11.6 to 12.5 | 8.8, 9.9 |

CPU time did not change. Those machines were near saturation; the p99 went from 421, 413, 489 and 491 ms to 517, 430, 516
and 489. All eight stores retire at the same moment on one disk there, so a retirement now pauses between its transactions.
That was not measured alone.

The same load on separate machines, with 20 ms round trips and no added disk delay; one run each. Hosts differ by 2 KB or more:

| Build | Devices | Witnesses | Node | p50, p99 in ms |
|---|---|---|---|---|
| `edae347` | 41.2 to 42.5 | 37.2, 38.3 | 30.1 | 72, 181 |
| segments of 16 MiB | 12.1 to 15.7 | 13.1, 14.5 | 12.4 | 73, 177 |
| later code without share points: 32 MiB, a state once in 8,192 steps (kept) | 11.2 to 14.6 | 12.6, 13.7 | 10.6 | 78, 196 |

Variants on single voters of one cluster, each against another run on the same host:

| Variant | KB | Kept |
|---|---|---|
| 32 MiB and 8,192 steps, against 16 MiB and 2,048 | 12.7 against 15.7 | yes |
| pages of 512 bytes | 13.4 against 14.4 | no: twice the write calls |
| those, and a history flush every 15 or 30 s | 12.4, 12.3 against 11.2 | no gain visible, and gaps would be found later |

The costs: 2 to 4 MiB more memory, 100 to 150 MB of logs on the disk, and a longer start after a crash. After a power
loss at 1,000 arrivals/s a voter voted again within 2.5 s. `reconnect_storm.toml` took 1,103, 903 and 1,629 ms, against
1,245, 793 and 1,583.

With more channels the gain is smaller, because nearly every state reaches the table and is written three times.
10,000 channels at 1,000 arrivals/s, Zipf exponent 0.6, one run each on one cluster:

| Build | Voters | Node | p50, p99 in ms |
|---|---|---|---|
| `edae347` | 26 to 32 | 26 | 103, 184 |
| segments of 16 MiB | 19 to 20 | 17 | 104, 169 |
| as kept, on later code | 18 to 21 | 20 | 99, 156 |

At 100,000 channels a voter writes 26 to 36 KB at 1,000/s, and 32 to 41 KB at 400/s. The old store was not run there.

## Power loss

**During the upgrade.** Five stores of the two fixtures (three of devices, one of them killed, and two of nodes) were each
copied once for every sync of their first start. Each copy was killed as it entered its sync, 108 in all, and then the
machines lost power. After a restart and a clean stop, every copy had the same records and history as under a build with the old store.

**Under load,** on nine machines with 2,000 channels. The bench found no lost update and no audit violation in any of three
runs, with eleven power losses of all voters at once, three of them with the node. But only the third run passed:

- In the first, the bench's control connection stayed half open after the node's power loss, and it heard no more events.
- In the second, 11 forwards were stuck. The simulated peers send no pings, so an idle one never learns that its
  connection is dead: in the third run they had 2,000 connections and the node 636. A `reconnect_all` afterward finished every forward.

## Faults found before the first commit

- A failed commit left its keys in the active segment's index. A concurrent retirement would then have dropped the older,
  durable writes as superseded. A segment now refuses all use after an unfinished change.
- A killed process can leave a commit that is readable but not synced. Emptying a segment on its word, before a power loss,
  would lose both. Each log is now synced when it is opened. No test covers this.
