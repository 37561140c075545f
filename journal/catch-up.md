# Catch-up, the history copy and set-up at 100,000 channels

All runs are 3-of-5, release builds without LTO, and **single runs on a loaded machine** (load
average 30 to 190 on 32 cores) unless stated. Counts and bytes are reliable; times are indicative.
Every finished run passed its history check.

## Catch-up

A wiped device had not voted after 31 s at 100,000 channels. The node relayed six reports at once,
each requested against the same empty records, so the device received most states up to six times.

The roofline for 100,000 states of 6 KB is 600 MB on one link (5 s at 1 Gbit/s), five signature
checks a state (16 s of CPU, 2 s on 8 cores), and one write of each.

| Option | Result |
|---|---|
| reporters take turns | gained a third earlier; each 2 MiB page still costs three serial round trips |
| digests of slot ranges | not built: step counts are 8 bytes a slot, and a busy node changes every range |
| **the node sends its own copies first** | kept: no reporter encodes, hashes or signs a state |

The last is "Send a starting voter each missing state once". It needs no new trust: `Adopt` verifies
the certificate, and the voter still waits for `close_quorum - 1` reports under its challenge. If the
transfer fails, the reports carry the states as before. A test counts one delivery of each missing state.

| 10,000 channels, 100 arrivals/s | Load average | `catch_up_ms` | `history_copy_ms` |
|---|---|---|---|
| before | 30 | 4,313 | 87,378 |
| with the transfer alone | 93 | 9,323 | 96,828 |
| with everything here, and the cheaper updates of the same time | 91 | 813 | 1,857 |

The second row shows only how much the load matters, so the transfer's own gain in time is not
isolated. The 90 s that followed the earlier attempt were the history copy: 10,000 gaps at 120 a second.

After a power loss on a separate machine, 16 of the 20 s until the first vote were the load of
`records.db` with an empty page cache, one request a page. "Read the record database sequentially
before loading it" addresses that. For 134 MB, a start took 1,106 and 759 ms cold, 663 and 372 ms after
a sequential read (included), and 366 and 419 ms warm. It was not timed at 100,000 channels.

## The history copy

The old copy moved one chunk of one channel a request, with two syncs, at a fixed 2 MiB/s. The
roofline is about 3 million secrets a second, at which one thread hashes them, or 1 Gbit/s.

A higher fixed rate was rejected: votes share the link, and 576 KB take 230 ms at 20 Mbit/s. In "Copy
peer secrets in batches that grow until they delay the link", the batch follows the response time.

| | Before | After |
|---|---|---|
| short histories, channels/s | 120 | about 10,000, from the table above |
| `history_copy.toml`, real disk, load average 40 to 60, secrets/s | 45,000 (idle, another workload) | 590,000 |
| 50,000 secrets a channel, load average 190, secrets/s | | 130,000 |

The response time includes the history's own disk and CPU, so a busy host backs off even where the
link is free. That is the cause of the distance to the roofline, and it is deliberate. In the
`history_copy.toml` run the p99 of 3 s windows was 45 to 49 ms before the wipe and 51 to 96 ms during the
copy; how much of that was the machine's other load is unknown. Each channel with a full page still
costs two syncs for its file.

## Set-up

The guess was that slot generation and preloading are most of the 274 s. A profile at 6,000 channels
showed about 74 ms of CPU a channel over all processes, which at 32 cores is the whole time. About 60% is
the 1.8 ordinary updates that give a channel its revoked state and held HTLCs. Slots are about 5% by
their operation count, and nothing is preloaded. So the set-up shrinks only with the cost of a step.

Not built: holding both HTLCs of a channel in one direction saves about a fifth, but changes the
workload. Forging the states, or reusing a saved set-up, would hide the memory that opening leaves behind.

## All operations

With everything here and the cheaper updates of the same time. The 200-channel runs are
`small_recovery.toml` on 14 cores. The last column is `large_reconnect_storm.toml`, extended by a crash,
a wipe and 200 closes, at a load average of 80 to 300, with its disks in memory. It has shaped links and
fewer held HTLCs than the earlier idle run of `large_recovery.toml`, so those two do not compare closely.

| | 200, before | 200, after | 100,000, before (idle) | 100,000, after |
|---|---|---|---|---|
| opens, s | 0.88 | 0.65 | 102 | 135 |
| set-up, s | 2.8 | 2.4 | 274 | 257 |
| force closes, ms | 124 | 119 | 163 | 241 |
| wiped device votes, s | 0.23 | 0.14 | over 31 | 9.3 |
| it has all secrets, s | 3.1 | 1.2 | about 830, from the rate | 27.7 |
| audit, s | 0.07 | 0.07 | 12 | 12.9 |
| `reconnect_ms` | | | 8,279 without a slow device | 11,582 with one |
| device peak RSS, MiB | 41.6 | 34.1 | 937 | 839 |

A device that kept its disk voted within 7 s, about half of it for loading its records on one thread.
The audit was left alone: it takes 1.5 ms of CPU a channel, in parallel and off every critical path.

## Voter memory

| Change | Peak RSS of a device at 2,000 channels, MiB | Kept |
|---|---|---|
| at most 128 `Reserve` and 128 `Open` steps in flight | 61.6 without, 62.1 with | no |
| "Encode a commit's records one at a time" and "Sign votes in trees of 32", together | 58.0 without, 53.7 with | yes |
| `GLIBC_TUNABLES=glibc.malloc.arena_max=2:glibc.malloc.mmap_threshold=65536`, before those two | 62.1 without, 54.0 with | no: its cost in latency was not measured |

The first row tested the guess that concurrent openings set the peak. heaptrack on a running device
showed otherwise: 13.5 of 42 MB were the encoded states of one commit. The next largest item was the
certificates, 2.1 KB a channel, of which the shorter Merkle paths save up to 480 bytes.

"Keep the states of resolved channels on disk only" frees about 7 of a closed channel's 8 KB, by the
same profile. The state could not simply be deleted: a wiped voter must learn from reports that the
slot is used. Archiving idle open channels the same way would bound the memory, but each first step
would wait for the store's lock, which a commit holds during its sync.
