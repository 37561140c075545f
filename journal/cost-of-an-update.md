# The cost of an update: memory, overhead and overload

"Idle" figures are from an otherwise idle 32-core AMD EPYC virtual machine that hosts the whole
cluster and the peers, with a release build without LTO. **Each is a single run.** "Loaded" figures
are from the same kind of machine at a load average above 100, where only byte and sample counts mean
anything. Every run passed its history check.

## Voter memory

A device used 71 MiB at 2,000 channels (target 64) and 1,176 MiB at 100,000 (target 1,024). Of the 71,
21 are pages of the binary and its libraries. The rest is mostly channel states, and points are most of
a state.

The changes were measured only together. The bytes for each one are computed from the layouts, for
3-of-5 and with malloc's headers.

| Change | Bytes a channel, before | After | Cost |
|---|---|---|---|
| three term lists as 33-byte points | 2,000 | 1,060 | square roots: 4 an update on a device, 10 on the node |
| slot keys in one array, share points compressed | 2,200 in 11 allocations | 1,230 in 2 | square roots only to find an invalid share |
| a device caches a digest of its term points, not the points | about 470 an entry, three entries | about 80 an entry | a repeated request computes the points again |
| no spare capacity in a state's vectors | up to 600 | 0 | one `realloc` |

| Peak RSS in MiB, largest of its kind | Device | Witness | Node |
|---|---|---|---|
| `peak.toml` for 12 s, loaded: before, after | 67.5, 59.4 | 60.7, 57.0 | 214, 191 |
| `peak.toml`, idle: `baseline`, after | 71, 61.6 | not recorded, 60.9 | 192, 194 |
| `overload.toml`, idle: before, after, with shedding | 84.8, 77.2, 68.6 | 75.5, 68.9, 64.7 | 271, 246, 228 |
| 100,000 channels: `capacity.toml` before (loaded), `large_recovery.toml` after (idle) | 1,176, 937 | not recorded, 881 | not recorded, 2,004 |

The margins are thin: 4% and 9%. `slow_device.toml --witnesses 0` takes 65.8 MiB, and
`full_channel.toml` 76. heaptrack counts 19.6 MB of live heap in a device that has only loaded 2,000
channels, 2.8 MB of it SQLite's, but a running one has 35 to 37 MiB of anonymous memory. The difference
is presumably what the set-up's 2,048 concurrent openings leave in a dozen malloc arenas.
`mallopt` and `malloc_trim` need `unsafe`, and mimalloc doubled the RSS (`voter-daemon.md`).

Not built: states of idle channels on disk only. That would remove the dependence on the channel
count, but the state machine has no I/O, and rules that span channels read other slots.

## Overhead CPU

The guess was that allocation, copying and hashing are 30% of a device and would repay a redesign of
the stored records. The profile (loaded, `peak.toml`) did not support it:

| Share of samples | Kernel | libc (malloc, memmove) | Point serialization | BLAKE3 |
|---|---|---|---|---|
| device, 6,263 samples | 11% | 8% | 1% | 1 to 2% |
| witness, 1,429 samples | 31% | 19% | 3% | 5% |
| node, 8,393 samples | 12% | 12% | 1% | 1% |

The rest of a device and of the node is nearly all curve arithmetic. Storing the constant part of a
state apart would not reduce the writes, because SQLite logs a whole 8 KiB page for either size, so it
was not built. The node makes its dry runs only after a rejection, and its largest curve costs
(checking the peer's signatures, checking its own, the weighted sum of ten points) each occur once.

The smaller states serialize 48 fewer points through libsecp256k1 and add the square roots above. The
scan for resolved channels, 1 to 3% of a witness at 2,000 channels and linear in their number, now
covers 4,096 slots an interval. **Neither gain is distinguishable from noise:**

| Idle, ms an update | Busiest device | Witness | Node |
|---|---|---|---|
| `peak.toml`: before, after | 4.1, 4.0 | 1.5, 1.5 | 5.7, 5.6 |
| `overload.toml`: before, after | 3.8, 3.6 | 0.84, 0.90 | 5.4, 5.4 |

## Overload

`overload.md` describes the admission control that replaced the rule below.

The node refused work at 8,192 steps in flight. A channel has one step in flight at most, so 2,000
channels never reached that limit, and the queue grew inside the channels instead. The node now also
refuses forwards and payments by the mean duration of the last 32 or so steps (`node/src/load`).

`overload.toml` offers 5,000 arrivals/s from 5 s to 10 s, about three times the capacity (idle):

| Rule | Refused | p99 / max, ms | Latency is normal again |
|---|---|---|---|
| the count alone | 0 | 6,182 / 8,306 | 15 s after the burst |
| mean above 500 ms with 32 in flight | 521 | 4,833 / 6,847 | within 10 s |
| and above 125 ms with 512 in flight (kept) | 6,064 | 3,265 / 4,174 | within 5 s |

The first rule failed because an update has up to five steps: at 500 ms a step, it already takes
seconds. One lower limit would also refuse work when a needed voter is merely far away. With both
limits, `slow_device.toml --witnesses 0`, where each step takes over 300 ms, refuses nothing.

Recovery is not immediate, and shedding cannot make it so. BOLT 2 cannot decline an incoming HTLC, so a
refused forward still costs two of a forward's four updates. Above twice the capacity the backlog
grows until the channels' HTLC slots are full. The control also overshoots: it refused nearly every
forward in the 2.5 s after the burst.

## Other measurements (idle)

| | 200 channels (`two_of_three.toml`) | 100,000 channels (`large_recovery.toml`) |
|---|---|---|
| opens | under 2.4 s with the rest of the set-up | 102 s |
| whole set-up | 2.4 s | 274 s |
| `force_close_ms` | 66 for 100 channels | 163 for 200 channels |
| `reconnect_ms` | not measured | 8,279 (target 15,000) |
| catch-up of a wiped device | not timed; p99 331 ms around the wipe | **not finished after 31 s**; it then took 5 s after a restart |
| audit | under 1 s | 12 s |

- At 100,000 channels the machine saturates near 1,000 updates/s: an update costs 36 ms summed over the
  five devices (4.3 each), two witnesses (1.5), the node (8.2) and the peers (3.0). Of the 1,200 arrivals/s
  offered, many were refused. At 400/s the p99 was 45 ms, and 63 to 162 ms during the catch-up.
- The catch-up is not profiled. From the code, the node relays the reports of all other voters at once,
  so an empty voter receives and decodes most states up to six times. Making the reporters take turns, one
  page at a time, cut the catch-up at 12,000 channels from 11.1 to 7.1 s in one pair of runs on a loaded
  machine. That run then took 90 s longer to reach its history check, for a reason that was not found,
  so the change was not kept.
- `full_channel.toml` **misses both targets**: p50 454 and p99 735 ms on the full channel (target 150),
  and p99 97 ms on the others, against 45 to 50 ms in the other loopback workloads. The full channel is
  also the busiest, so it is signed without a pause, and the run used 23 of the 32 cores. Building,
  signing and verifying are already parallel. An isolated update was not timed.
- `two_of_three.toml`: p50 29 and p99 252 ms. `three_of_seven.toml`: p99 41 to 49 ms, and 262 ms around
  its burst. Neither refused anything.
