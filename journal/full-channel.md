# A channel with 966 HTLCs, and the cost of the simulated peers

"Idle" figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine that hosts the cluster and
the peers, without LTO, with the load shortened to 12 to 15 s. "Before" is `dedc7c1`, one run each.
"After" is `c00ef70`, which also has the faster curve code, share points and the smaller stored
records, so the changes below were **not timed one by one** unless stated. All runs passed their check.

## Problem

The targets are 150 ms for an update of the full channel, and a p99 of the other channels within 20% of
normal. Only the queued latency of `full_channel.toml` had been measured.

| Idle, ms | Before | After |
|---|---|---|
| `full_channel_isolated.toml`, full channel: p50; max | 172; 378 | 157, 172; 373, 385 |
| `full_channel.toml`, full channel: p50; p99 | 435; 716 | 365 to 420; 590 to 696 |
| the same, other channels: p50; p99 | 46; 101 | 21 to 25; 52 to 62 |
| the same without the 966 HTLCs, other channels: p50; p99 | 28; 51 | 21, 25; 38, 48 |

**Both targets are missed** at that commit. The other channels' median is now normal, and their p99 is
about 30% higher instead of 100%. The full channel itself hardly gained.

## Timeline of an isolated update

Medians of one run at `c00ef70`, from the node's trace log. The roofline is the curve work on one
unshared core (about 10 us an HTLC to build, 15 to verify in a batch, 29 for a signing session, 20 for a
peer's signature), divided by 8 cores, plus 3 ms for a round.

| Phase | Measured, ms | Roofline, ms |
|---|---|---|
| node: builds the peer's commitment, sums the nonces, logs the step | 23 | 2 |
| three devices: build, sign, vote | 31 + 6 for the last signer | 8 |
| node: combines and verifies | 10 | 5 |
| peer: builds and verifies | 23 | 3 |
| peer: builds and signs, while the node stores its secret | 14 | 4 |
| node: builds and verifies, logs the step | 20 | 4 |
| three devices: build, verify, vote | 28 | 6 |
| revocation | 4 | 3 |
| sum | 159 | 35 |

Serial work is small: checking a step without signatures takes 0.4 ms, and no scan over the HTLCs shows in
a profile. A voter writes about 200 KB an update. The nonce pools did not run dry.

## What was tried

| Change (commit subject) | Result |
|---|---|
| Make the simulated peers cheaper, and keep large commitments off their reactor | A peer waited for the thread pool on a runtime thread, which stalled other peers. Probably most of the other channels' gain, because the next row explains little. |
| Run large commitments at a lower priority | **No gain shown** on 32 cores: the others' p99 was 60 at nice 0, 66 at 5, and 52 to 62 at 10. It has a price: beside compilers, an update took 1.4 to 1.9 s at 10. So 5 is kept, for hosts with few cores, where it was not measured. |
| Spare devices two rebuilds of a large commitment | By count, 3 instead of 10 builds for the step that stores and holds. With the next row and the curve code, a device's CPU time an update fell from 135 to 80 ms on a loaded machine. |
| Verify combined signatures, and the peers' large commitments, in batches | 75 to 50 us an HTLC on the node, timed alone. |
| Split a large commitment into fewer tasks and fewer parallel sections | Made after the idle runs, and **not timed there**; see below. |

## The wrong guess

The work was assumed to be curve arithmetic, so that halving it would halve the latency. On the idle
machine a device's CPU time did not fall at all (168 to 160 ms an update), while a saturated machine needed
only 50 ms for the same code. The difference is the thread pool: each of four parallel sections a phase woke up
to 32 threads, which then spun. In a profile, context switches and wake-ups were a quarter of the
samples, and sections with 2 ms of work for one core took 2 to 4 ms. With `RAYON_NUM_THREADS=8`,
`full_channel.toml` had the same latency (p50 400), and the CPU time an update fell from 8.0 to 5.8 ms
on a device and from 7.0 to 3.9 ms on the peers.

So a phase now has two sections of at most 8 tasks. Not tried: pinning the pool's threads, in case the
kernel wakes them on the waker's core; and overlapping the node's build with the devices'.

## The simulated peers

| CPU an update, ms | Before | After |
|---|---|---|
| idle, 400 arrivals/s | 2.15 | 1.47, 1.74 |
| loaded machine, the peers' own change alone, one pair of runs | 2.33 | 2.13 |

**The goal of 1 ms is missed.** Of three suspects, keys were never aggregated again and no commitment was
built twice. Context re-randomization was real, but only about 7%: HTLC signatures now use a context of
their own, and stock MuSig2 has no way to. An update with 2.5 HTLCs still needs 17 tweaks, 10 variable-base
and 12 fixed-base multiplications, which are 70% of the profile. Reusing nonces or skipping checks would
be cheaper, and would weaken what the benchmark proves.

## With at most 8 tasks

Commit `5ec3acf`, default release profile, idle machine, the unshortened files, two runs. An isolated update
has a p50 of 125 and 136 ms, and a max of 309 and 307. Under load the full channel has a p50 of 298 and 313,
and a p99 of 484 and 495. The other channels have a p99 of 49 and 50 ms, against 32 in one run without the 966
HTLCs. These runs have other changes too, so they do not isolate that one.
