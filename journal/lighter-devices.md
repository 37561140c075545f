# Lighter devices

## Problem

With a thin node, the devices are the limit. The targets were 1.5 ms of CPU an arrival at 2,500 arrivals/s, 0.75 times
058acfe's CPU on `peak.toml`, 10 KB written an arrival, 1,024 MiB at 100,000 channels, and a p99 of 200 ms with
every voter on one core. **CPU at capacity is about at its target. CPU on `peak.toml`, the bytes and the one-core p99 are
missed. Memory was not measured at 100,000 channels.**

All figures are single runs of 10 to 12 s unless stated, from builds without LTO, on 32 cores with a load average of
50 to 500. Latencies of equal runs differed by a factor of two, so most comparisons ran both variants at the same time.

## Against 058acfe

Its binary has thin LTO, and its benchmark runs no watchtower. Both favor it.

| `peak.toml` | 30 s, both at once: 058acfe | Now | One after the other: 058acfe | Now |
|---|---|---|---|---|
| busiest device, ms an arrival | 2.26 | 1.91 | 2.57 | 2.38 |
| the two distant devices | 1.64, 1.44 | 0.60, 0.51 | 1.95, 1.65 | 0.65, 0.65 |
| most written by a voter, KB | 13.5 | 13.8 | 13.6 | 12.9 |
| p50, p99, ms | 67, 211 | 66, 255 | 45, 75 | 43, 82 |
| peak memory of a device, MiB | 66 | 103 | 62 | 114 |

With 20,000 channels, equally near devices and 1,500 arrivals/s, a device took 1.50 to 1.56 ms, although one was killed
for 2 s. It voted 3.3 s after its start, and nothing was refused. At 3,000/s this machine completed only 1,791/s.

## Each change

| Change | Its own effect | Kept |
|---|---|---|
| Public tweaks as sums over a table | a tweak 23 to 8 us, a commitment 249 to 137; unchanged operations were 10 to 20% faster than in the earlier series too | yes |
| A distant device stands by at any rate | the phone 1.7 to 0.6 ms | yes |
| From 100 steps/s: one quorum, delayed certificates, frame intervals | the fourth device 1.35 to 0.52 ms; signers 1 to 4% less; 18.8 to 16.3 KB; **p99 114 to 125 ms, and 207 to 269 on `slow_device.toml`** | yes, see below |
| Gaps from an index of changed channels | the scan was 10 to 15% of a voter with 100,000 channels at a low rate; not measured afterward | yes |
| No report is built for an unchanged slot | 1.6 to 0.3% of a device with 20,000 channels | yes |
| mimalloc 2 instead of 3, boxed map values, trees of 16 votes, a reused hash buffer | together 360 to 290 MiB with 20,000 channels, at different rates; the boxes and trees save 400 bytes a channel by computation | yes |
| Loading on three threads | 0.84 s before and after with 10,000 channels, and 20 MiB more | reverted |
| Nonces, points and sums at a lower priority, on one core | p50 4 to 12 ms less; p99 218 to 216, 218 to 200, 203 to 215 | no |
| The same with workers below the commit thread | p99 203 to 216 | no |

Without priorities, the one-core p99 was 218, 218, 203 and 276 ms.

**Spare votes help on a host that stalls.** All four comparisons had a worse p99 without them, by 9 to 30%. A prototype
on an idle machine had shown no loss (118 against 119 ms, and 61 against 64), and the default follows that. Below
100 steps/s no device is short of CPU time, so a device that would vote before the standby timeout still votes.

## Floors

- **CPU.** An update with three HTLCs is 964 us of cryptography on an idle core, and libraries' curve code is 63% of a
  loaded device. On `peak.toml` the same three devices sign everything, because the fourth is 18 ms further away.
  The kernel takes 10%, the allocator 6%, Borsh 4%, BLAKE3 3% and Ed25519 2%.
- **Bytes.** A device that only stands by writes 6 to 7 KB: certified steps, states and history. Votes add an estimated
  2 KB, and each commit about 6 KB for a partial page and SQLite's own pages. 10 KB therefore needs at most one commit for
  four arrivals, which costs latency.
- **Memory.** heaptrack finds about 8.1 KB a channel after a start: the channel 1.8, the certificate 1.1, the keys 1.2, two
  points 0.9, and no other item above 0.5. A large gain needs idle states on disk, and a read that no retirement blocks.

## Wrong guesses, and what was not built

- mimalloc's extra 60 MiB looked like the heaps of 50 threads. A voter with 13 threads had it too, and
  `MIMALLOC_PURGE_DELAY=0` removed it: version 3 keeps freed pages for a second.
- Report pages of 32,768 slots: watchtowers poll the same pages, and each would hold the records' lock eight times as long.
- Asking the same devices for a point's sum and for its vote would save an estimated 2%, but the eligible set changes in between.
