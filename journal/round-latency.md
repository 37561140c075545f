# What a round costs above its floor

The last section has the figures with merged steps.

## Problem

0.1.0 had a p99 of 242 ms on `slow_device.toml` (target 200) and 155 ms on `peak.toml` (target 100). A
round cost about 12 ms more than its floor, and its parts had never been timed. Temporary log lines in the
client and the node gave these medians for a step that stores and holds, on `peak.toml` on an idle machine.
Each row is one run.

| ms | Node's check | Node's log | Votes of the quorum | Whole round | p99 of the run |
|---|---|---|---|---|---|
| 0.1.0 | 1.0 | 2.3 | 23.3 | 27.0 | 166 |
| 0.1.0, all disks in memory | 0.8 | 0.4 | 18.3 | 19.8 | 123 |
| with cheaper curve code, share points and stored steps | 0.6 | 1.3 | 19.0 | 21.2 | 129 |
| and signing during the voter's sync; a host with some steal | 0.5 | 1.1 | 18.5 | 20.4 | 130 |

So half of the excess was the shared disk, where a sync took 2 ms instead of 0.4. `voter-overhead.md` has
what cut the bytes. The p99 was 5.2 rounds, measured with round trips of 100 ms so that noise does not count.

## Changes

| Change | Its own gain | How it is known |
|---|---|---|
| A device syncs its vote while it checks the peer's signatures and signs | 0.5 ms a round | rows 3 and 4 above; the fastest device's vote fell from 14.2 to 13.4 ms |
| After a lone revocation that completes an offered HTLC, the node waits for the peer's commitment | p99 from 5.20 to 5.05 rounds; arrivals above 5.15 rounds from 122 to 42 of 9,604 | one pair of runs with one seed and round trips of 100 ms |
| The node checks the peer's signatures during its log's sync; it computes signing sessions while the devices vote; certificates leave at once under ordinary load | about 3 ms of p99 together | computed from the parts. `slow_device` went from 202 and 203 to 194 and 195 ms, but on another machine |

The second change helps only with a peer that settles within `merge_timeout_ms`, as the simulated ones do.
With another peer it costs up to 5 ms.

The first lets a device lock on a step whose peer signatures are invalid, as witnesses already did. The
third writes such a step to the node's log, so the node then restores the previous note, and a start
drops the step. A test covers each.

## The result against `baseline`

p99 in ms of alternating runs. `docs/performance.md` has the steal time of each host.

| | `baseline` | `5ec3acf` |
|---|---|---|
| `slow_device`, first host | 434, 434, 493 | 191, 194, 195 |
| `slow_device`, second host | 476, 548, 546 | 322, 263, 219 |
| `peak`, first host | 242, 272, 269 | 104, 164, 112 |
| `peak`, second host | 283, 275, 337 | 130, 171, 130 |

Other runs of `5ec3acf` on the first host: `slow_device` 194 and 195, and 231 and 230 while a compiler ran;
`peak` 110. One run of `slow_device` on a quiet third host gave 202. Intermediate commits gave 415 to 642 ms on `slow_device` on hosts with 50 to 320 s of steal.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Send a step before the node's log is synced | 1.2 ms a round | After a power loss the node could propose another step to voters that are locked on the first. With K-1 faulty voters that stalls the channel. |
| The node leaves the peer's signatures to the devices | a quarter of the node's CPU | Any peer could lock the voters on a step that never gets a certificate. |
| Hold and revoke in one round, with a view change for split versions | 5 rounds become 3 | It changes the quorum rules, and a force close would need a round of agreement. |
| Standby and paced commits at the reference load | `peak` p99 118 against about 127; device CPU 2.3 against 2.6 ms (one run) | The latency gain comes from the disk that the benchmark shares, and a stalled voter would cost a timeout. |
| mimalloc without huge pages | 2 to 4% of CPU | 28% more memory. |
| jemalloc with two arenas, preloaded | 4% of a device, 10% of the node (one pair of runs, the glibc one on a host with steal) | Setting the arenas in the binary needs `unsafe`, and the default took 7% more memory than glibc. |
| Fat LTO with one codegen unit | not measured | The build had not finished after ten minutes. |
| 4 to 8 runtime threads on the node instead of 32 | within the noise | |

## Wrong guesses

- **The sixth round comes from passing a preimage upstream late.** The node already passes it on receipt.
  A trace of the busiest channel's steps showed crossing commitments instead.
- **The node's allocations have a hot spot.** The allocator and copies are 15% of its samples, but no caller
  has more than 1%.
- **Reserved cores allow latency measurements beside compilers.** `peak` had a p99 of 1,150 ms that way.

## With merged steps

The goal was a round within 2 ms of its floor. **It is missed:** a round is 9 ms above it, and
`docs/performance.md` has the parts. They come from temporary log lines in the node and the voters, on an idle machine.
No part is above 3 ms.

| Change or trial | Its own effect | Kept |
|---|---|---|
| Build the signing jobs while the devices vote; the proposal needs only their number | that stage fell from 0.54 to 0.08 ms a signing round; not visible end to end | yes |
| All disks in memory, as a bound on any work on the store | `peak`: round 22.5 to 20.8 ms, p99 85 to 78 | |
| 4 runtime threads instead of 32 | `peak` p99 88.4 against 87.8 | no |
| Each process pinned to its own cores | p99 204 against 224, one pair on a host with 64 and 73 s of steal; a witness's wait for a worker fell from 5.1 to 1.9 ms at the 97th percentile | no: it changes the benchmark, not the product |
| A forward's step waits for a late allowance instead of signing in a second round | uniform traffic: p99 86.5 against 88.3 with the links of `peak`, and 41.0 against 39.1 on loopback; one pair each | no: within the noise |

Not built: overlapping syncs on a voter. A vote waits about 1 ms for the sync in progress, and about 3 ms on a device with
a 5 ms disk. The store has one writer, so overlapping only the simulated delay would falsify the benchmark.

Most stages have a 97th percentile 2 ms above their median, even on a witness, which computes almost nothing.
The pinned run suggests that woken threads wait behind other processes of the one machine. That is not proven.

### Drift

An earlier 10-minute run had drifted from a p99 of 45 to 64 ms. **It was not reproduced, and no cause was found.** In 150 s at
1,200 arrivals/s, three quarters of that run's work at 400/s, the p99 of each 10 s was between 60 and 86 ms without a trend, on a host
with 216 s of steal. In 420 s at 400/s on a loaded machine, CPU time and written bytes had no trend, and the node grew from 254 to 303 MiB.
With 30,000 channels the first two seconds had a p99 of 219 and 134 ms, and later ones 68 to 112. All three runs predate the journal's segments.

### Wrong guesses

- **Waits for points, nonces or the allowance book make the p99.** On the reference links, 1 to 6 of about 3,700 signing steps needed
  a second round, and at most 3 steps waited for a point. Only with 30,000 channels and voters on loopback was the book
  often late, for about 70 steps a second.
- **SQLite calls `fsync` instead of `fdatasync`.** That was already fixed.
